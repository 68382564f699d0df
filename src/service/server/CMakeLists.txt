kvod_library(server USES kvod_transport kvod_media)
