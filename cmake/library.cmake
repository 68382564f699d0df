add_custom_target(generated_headers)  # all that the linter needs of a build

# Makes the current folder, with its FOLDERS, the library kvod_<name>, and their *_test.cpp files the
# program <name>_test. USES lists all that the folder depends on; TEST_USES what only its tests do.
function(kvod_library name)
  cmake_parse_arguments(arg "" "" "FOLDERS;USES;TEST_USES" ${ARGN})
  set(sources "")
  foreach(folder IN ITEMS . ${arg_FOLDERS})
    file(GLOB found CONFIGURE_DEPENDS ${folder}/*.cpp ${folder}/*.h)
    list(APPEND sources ${found})
  endforeach()
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cpp$")
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")
  file(GLOB protos CONFIGURE_DEPENDS *.proto)

  add_library(kvod_${name} STATIC EXCLUDE_FROM_ALL ${sources} ${protos})
  set_target_properties(kvod_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(kvod_${name} PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(kvod_${name} PUBLIC ${arg_USES})
  if(protos)
    protobuf_generate(TARGET kvod_${name} OUT_VAR generated)
    add_custom_target(${name}_messages DEPENDS ${generated})
    add_dependencies(generated_headers ${name}_messages)
    target_include_directories(kvod_${name} SYSTEM PUBLIC
                               $<BUILD_INTERFACE:${PROJECT_BINARY_DIR}/src>)
    target_link_libraries(kvod_${name} PUBLIC protobuf::libprotobuf-lite)
  endif()
  if(KVOD_SANITIZE)
    kvod_use_precompiled(kvod_${name} common_headers)
    if(name MATCHES "${compiled_whole}")
      set_target_properties(kvod_${name} PROPERTIES UNITY_BUILD ON UNITY_BUILD_BATCH_SIZE 0)
    endif()
  endif()

  if(BUILD_TESTING AND tests)
    kvod_unit_tests(${name} SOURCES ${tests} USES kvod_${name} ${arg_TEST_USES})
  endif()
endfunction()
