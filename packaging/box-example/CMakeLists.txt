cmake_minimum_required(VERSION 3.25)
project(box_example LANGUAGES CXX)

find_package(kvod REQUIRED)
add_executable(box_example main.cpp)
target_link_libraries(box_example kvod::box)
