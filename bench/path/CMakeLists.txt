add_executable(path_race path_race.cpp)
target_link_libraries(path_race kvod_io uring)
