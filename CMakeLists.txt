cmake_minimum_required(VERSION 3.25)
project(kvod VERSION 5.0.0 LANGUAGES CXX)

option(BUILD_TESTING "Build the tests and the benchmarks too" ON)
option(KVOD_BOX_ONLY "Only the box library and the nodes that its tests play against" OFF)
set(KVOD_SANITIZE "" CACHE STRING "address (with undefined behavior) or thread; needs Clang")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)

# Assertions stay on in every build.
add_compile_options(-O2 -g1 -Wall -Wextra -Werror -Wno-missing-field-initializers)
if(NOT CMAKE_CROSSCOMPILING)
  add_link_options(-fuse-ld=mold)
endif()

include(cmake/dependencies.cmake)
include(cmake/library.cmake)
set(CMAKE_CXX_COMPILER_LAUNCHER ${PROJECT_SOURCE_DIR}/scripts/cached CACHE STRING
    "What runs the compiler")
if(KVOD_SANITIZE)
  include(cmake/sanitizers.cmake)
endif()

set(patterns src/CMakeLists.txt)
if(BUILD_TESTING)
  enable_testing()
  include(cmake/tests.cmake)
  list(APPEND patterns tests/CMakeLists.txt)
  if(NOT KVOD_SANITIZE)
    list(APPEND patterns bench/CMakeLists.txt scripts/CMakeLists.txt)
  endif()
endif()

file(GLOB_RECURSE parts CONFIGURE_DEPENDS ${patterns})
if(KVOD_BOX_ONLY)
  set(folders base/core base/os protocol/[a-z]+ film/media client/box
      "service/(access|capacity|flash|server|sharing|store)")
  list(JOIN folders "|" folders)
  list(FILTER parts INCLUDE REGEX "/src/(${folders})/CMakeLists.txt$")
endif()
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()

if(NOT KVOD_SANITIZE)
  include(cmake/install_box.cmake)
endif()
