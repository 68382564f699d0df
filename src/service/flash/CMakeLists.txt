kvod_library(flash USES kvod_sharing)
