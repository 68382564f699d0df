kvod_library(line USES kvod_core kvod_config)
