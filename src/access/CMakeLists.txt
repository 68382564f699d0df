kvod_library(access USES kvod_transport kvod_store)
