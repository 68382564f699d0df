kvod_library(cluster USES kvod_os kvod_io kvod_config kvod_line kvod_auth kvod_store_etcd absl::strings absl::time
  kvod_http nlohmann_json::nlohmann_json)
