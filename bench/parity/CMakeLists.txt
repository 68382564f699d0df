foreach(program IN ITEMS parity_race stored_parity)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} kvod_transport kvod_line)
endforeach()
