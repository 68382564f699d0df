kvod_library(operate USES kvod_cluster)
