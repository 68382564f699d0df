kvod_library(capacity USES kvod_core)
