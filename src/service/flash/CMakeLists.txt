kvod_library(flash USES kvod_server kvod_sharing)
