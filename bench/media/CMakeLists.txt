foreach(program IN ITEMS seal shelf)
  add_executable(${program}_bench ${program}_bench.cpp)
  target_link_libraries(${program}_bench kvod_media)
endforeach()
