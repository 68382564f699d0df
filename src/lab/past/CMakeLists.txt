kvod_library(past USES kvod_baselines kvod_flash)
