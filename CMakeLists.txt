cmake_minimum_required(VERSION 3.25)
project(kvod VERSION 1.0.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_COMPILER_LAUNCHER ccache)
set(KVOD_SANITIZE "" CACHE STRING "Sanitizers to build with, as for -fsanitize")

# Assertions stay on in every build.
add_compile_options(-O2 -g1 -Wall -Wextra -Werror -Wno-missing-field-initializers)
add_link_options(-fuse-ld=mold)
if(KVOD_SANITIZE)
  add_compile_options(-O1 -fsanitize=${KVOD_SANITIZE} -fno-sanitize-recover=all -Wno-error)
  add_link_options(-fsanitize=${KVOD_SANITIZE})
endif()

enable_testing()
include(cmake/dependencies.cmake)
include(cmake/library.cmake)

file(GLOB_RECURSE parts CONFIGURE_DEPENDS src/CMakeLists.txt tests/CMakeLists.txt
     bench/CMakeLists.txt)
foreach(part IN LISTS parts)
  cmake_path(GET part PARENT_PATH folder)
  add_subdirectory(${folder})
endforeach()
