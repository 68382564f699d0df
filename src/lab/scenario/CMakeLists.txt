kvod_library(scenario USES kvod_core kvod_media)
