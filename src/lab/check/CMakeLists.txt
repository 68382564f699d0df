kvod_library(check USES kvod_history)
