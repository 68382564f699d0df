kvod_library(fuzz USES kvod_access kvod_box kvod_gateway kvod_ingest kvod_relay kvod_server
                       kvod_guide kvod_store_backup)
target_compile_definitions(kvod_fuzz PRIVATE KVOD_SAMPLES="${PROJECT_SOURCE_DIR}/tests/samples")

# Only `make fuzz` builds this.
add_executable(fuzzer EXCLUDE_FROM_ALL main.cpp)
target_link_libraries(fuzzer kvod_fuzz -fsanitize=fuzzer)
