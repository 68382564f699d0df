kvod_library(ingest USES kvod_os kvod_media_ts kvod_replication kvod_store_catalog absl::strings)
