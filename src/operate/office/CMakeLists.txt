kvod_library(office USES kvod_guide kvod_ingest kvod_media_mp4 kvod_store_catalog kvod_store_subscribers
             kvod_upkeep absl::time)
