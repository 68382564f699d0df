kvod_library(recording USES kvod_replication)
