kvod_library(store_etcd USES kvod_store PkgConfig::httplib nlohmann_json::nlohmann_json
  OpenSSL::Crypto absl::strings spdlog::spdlog)
