kvod_library(upkeep USES kvod_cluster)
