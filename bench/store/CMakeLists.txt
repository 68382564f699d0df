add_executable(store_bench main.cpp)
target_link_libraries(store_bench kvod_real_store)
target_include_directories(store_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests/store)
add_dependencies(store_bench kvod)
