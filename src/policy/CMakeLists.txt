kvod_library(policy USES kvod_core absl::btree)
