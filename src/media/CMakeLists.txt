kvod_library(media USES kvod_os kvod_wire OpenSSL::Crypto PkgConfig::xxhash spdlog::spdlog
             Threads::Threads)
