# What every benchmark of the store needs: its main, and a real store.
add_library(store_bench_entry STATIC entry.cpp)
target_link_libraries(store_bench_entry PUBLIC kvod_real_store)
target_include_directories(store_bench_entry PUBLIC . ${PROJECT_SOURCE_DIR}/tests/store)
add_dependencies(store_bench_entry kvod)

add_executable(store_bench main.cpp evening.cpp machines.cpp)
target_link_libraries(store_bench store_bench_database jemalloc)  # as the nodes have
add_executable(catalog_bench catalog.cpp)
target_link_libraries(catalog_bench store_bench_entry)
