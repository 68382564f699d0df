kvod_library(sharing FOLDERS access server USES kvod_capacity absl::btree absl::node_hash_map)
