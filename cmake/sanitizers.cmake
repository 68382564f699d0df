set(address_flags -fsanitize=address,undefined)
set(thread_flags -fsanitize=thread)

# Clang warns of libstdc++ 12's own deprecations. Debian's libraries have GCC's symbol names.
set(sanitized_flags -O1 -pthread ${${KVOD_SANITIZE}_flags} -fno-sanitize-recover=all
                    -D_GLIBCXX_ASSERTIONS -Wno-deprecated-declarations -fclang-abi-compat=17)
add_compile_options(${sanitized_flags})
add_link_options(${${KVOD_SANITIZE}_flags})

# Parsing the libraries' headers would be most of these builds' time. The ordinary build precompiles
# nothing, so it notices a missing #include. CMake's own precompiled headers hold the checkout's
# path, so no other checkout would find what was compiled with them in the cache.
separate_arguments(further_flags UNIX_COMMAND "${CMAKE_CXX_FLAGS}")
foreach(headers IN ITEMS common_headers test_headers)
  set(pch ${PROJECT_BINARY_DIR}/${headers}.pch)
  add_custom_command(OUTPUT ${pch} DEPFILE ${pch}.d
    COMMAND ${PROJECT_SOURCE_DIR}/scripts/precompile ${CMAKE_CURRENT_LIST_DIR}/${headers}.h ${pch}
            ${further_flags} ${sanitized_flags} -MD -MF ${pch}.d)
  add_custom_target(${headers} DEPENDS ${pch})
endforeach()

function(kvod_use_precompiled target headers)
  add_dependencies(${target} ${headers})
  target_compile_options(${target} PRIVATE -include-pch ${PROJECT_BINARY_DIR}/${headers}.pch)
endfunction()

# These libraries instantiate the same heavy templates in every file, so each is compiled as one
# unit. Their files' private names must therefore differ.
set(compiled_whole "^(check|cluster|commands|daemon|gateway|hosts|replication|report|run|store_.*|upkeep)$")

add_library(suppressions OBJECT ${CMAKE_CURRENT_LIST_DIR}/${KVOD_SANITIZE}_suppressions.cpp)
link_libraries(suppressions)
