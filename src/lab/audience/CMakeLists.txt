kvod_library(audience USES kvod_scenario)
