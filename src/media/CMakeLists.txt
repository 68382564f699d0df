kvod_library(media USES kvod_wire)
