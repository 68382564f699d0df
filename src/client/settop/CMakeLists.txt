kvod_library(settop USES kvod_box kvod_cluster kvod_emulator kvod_io absl::strings)
