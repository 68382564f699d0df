kvod_library(io USES kvod_wire kvod_line kvod_relay Threads::Threads absl::node_hash_map TEST_USES rapidcheck)
