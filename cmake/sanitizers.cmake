set(address_flags -fsanitize=address,undefined)
set(thread_flags -fsanitize=thread)

# Clang warns of libstdc++ 12's own deprecations. Debian's libraries have GCC's symbol names.
add_compile_options(-O1 -pthread ${${KVOD_SANITIZE}_flags} -fno-sanitize-recover=all
                    -D_GLIBCXX_ASSERTIONS -Wno-deprecated-declarations -fclang-abi-compat=17)
add_link_options(${${KVOD_SANITIZE}_flags})

# Parsing the libraries' headers would be most of these builds' time. The ordinary build precompiles
# nothing, so it notices a missing #include.
file(CONFIGURE OUTPUT empty.cpp CONTENT "")
foreach(headers IN ITEMS common_headers test_headers)
  add_library(${headers} OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/empty.cpp)
  target_link_libraries(${headers} fmt::fmt spdlog::spdlog)
  target_precompile_headers(${headers} PRIVATE ${PROJECT_SOURCE_DIR}/cmake/common_headers.h)
endforeach()
find_package(GTest REQUIRED)
target_link_libraries(test_headers GTest::gmock)
target_precompile_headers(test_headers PRIVATE <gmock/gmock.h>)

# These libraries instantiate the same heavy templates in every file, so each is compiled as one
# unit. Their files' private names must therefore differ.
set(compiled_whole "^(check|cluster|commands|daemon|gateway|hosts|replication|report|run|store_.*|upkeep)$")

if(KVOD_SANITIZE STREQUAL thread)
  add_library(thread_suppressions OBJECT ${CMAKE_CURRENT_LIST_DIR}/thread_suppressions.cpp)
  link_libraries(thread_suppressions)
endif()
