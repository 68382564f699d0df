kvod_library(upkeep USES kvod_guide kvod_flash_folder kvod_flash_pool kvod_cluster kvod_store_catalog kvod_media
             kvod_replication kvod_store_member kvod_store_subscribers kvod_tls)
