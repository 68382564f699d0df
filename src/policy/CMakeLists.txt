kvod_library(policy FOLDERS access USES kvod_core absl::btree)
