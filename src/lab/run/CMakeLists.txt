kvod_library(run USES kvod_hosts)
