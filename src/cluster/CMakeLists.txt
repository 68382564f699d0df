kvod_library(cluster USES kvod_io kvod_config kvod_line)
