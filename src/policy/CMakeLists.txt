kvod_library(policy FOLDERS access server USES kvod_core absl::btree)
