kvod_library(ingest FOLDERS read plan write
             USES kvod_os kvod_media_ts kvod_replication kvod_store_catalog absl::strings
                  PkgConfig::ffmpeg_filters PkgConfig::icu)
