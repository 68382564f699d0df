kvod_library(report USES kvod_check)
