kvod_library(store_etcd USES kvod_store kvod_store_slices kvod_tls absl::strings Boost::headers
             nlohmann_json::nlohmann_json OpenSSL::SSL PkgConfig::nghttp2
             spdlog::spdlog Threads::Threads TEST_USES kvod_http)
