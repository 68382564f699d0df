kvod_library(line USES kvod_config kvod_wire)
