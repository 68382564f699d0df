kvod_library(watch USES kvod_os kvod_settop kvod_playout)
