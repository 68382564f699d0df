kvod_library(replication USES kvod_media)
