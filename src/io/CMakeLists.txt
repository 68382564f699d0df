kvod_library(io USES kvod_wire kvod_line Threads::Threads absl::node_hash_map)
