kvod_library(os USES kvod_core Threads::Threads)
