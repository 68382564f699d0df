kvod_library(config USES kvod_core tomlplusplus::tomlplusplus)
