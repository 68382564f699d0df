kvod_library(watch USES kvod_settop kvod_playout)
