kvod_library(playout USES kvod_box kvod_media_ts TEST_USES kvod_ingest)
