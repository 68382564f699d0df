kvod_library(daemon USES kvod_cluster kvod_server kvod_access kvod_replication kvod_store_catalog
  kvod_http kvod_store_member kvod_store_moves kvod_store_sessions kvod_store_subscribers kvod_upkeep
  kvod_guide kvod_flash_folder kvod_flash_pool prometheus-cpp::core spdlog::spdlog)
