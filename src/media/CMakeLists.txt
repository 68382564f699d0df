kvod_library(media USES kvod_wire OpenSSL::Crypto PkgConfig::xxhash Threads::Threads)
