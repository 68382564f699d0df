kvod_library(box USES kvod_transport)
