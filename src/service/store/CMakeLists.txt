kvod_library(store USES kvod_core PkgConfig::xxhash)
