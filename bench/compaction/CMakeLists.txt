add_executable(compaction_bench main.cpp database.cpp)
target_link_libraries(compaction_bench kvod_real_store)
target_include_directories(compaction_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests/store)
add_dependencies(compaction_bench kvod)
