kvod_library(sharing FOLDERS access server USES kvod_core absl::btree)
