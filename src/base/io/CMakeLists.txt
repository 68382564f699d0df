kvod_library(io USES kvod_os kvod_wire kvod_relay Threads::Threads absl::node_hash_map TEST_USES rapidcheck)
