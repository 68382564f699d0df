kvod_library(io USES kvod_os kvod_wire kvod_relay Threads::Threads absl::node_hash_map TEST_USES rapidcheck)
if(TARGET io_test AND NOT KVOD_SANITIZE)
  target_link_libraries(io_test jemalloc)
endif()
