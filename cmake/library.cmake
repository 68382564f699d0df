include(GoogleTest)

# Makes the current folder the library kvod_<name>, and its *_test.cpp files the program
# <name>_test. USES lists all that the folder depends on; TEST_USES what only its tests do.
function(kvod_library name)
  cmake_parse_arguments(arg "" "" "USES;TEST_USES" ${ARGN})
  file(GLOB sources CONFIGURE_DEPENDS *.cpp *.h)
  file(GLOB tests CONFIGURE_DEPENDS *_test.cpp)
  file(GLOB protos CONFIGURE_DEPENDS *.proto)
  list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cpp$")

  add_library(kvod_${name} STATIC ${sources} ${protos})
  set_target_properties(kvod_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(kvod_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(kvod_${name} PUBLIC ${arg_USES})
  if(protos)
    protobuf_generate(TARGET kvod_${name})
    target_include_directories(kvod_${name} SYSTEM PUBLIC ${PROJECT_BINARY_DIR}/src)
    target_link_libraries(kvod_${name} PUBLIC protobuf::libprotobuf-lite)
  endif()

  if(tests)
    add_executable(${name}_test ${tests})
    target_link_libraries(${name}_test kvod_${name} ${arg_TEST_USES} GTest::gmock_main)
    target_compile_definitions(${name}_test PRIVATE KVOD_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST)
  endif()
endfunction()
