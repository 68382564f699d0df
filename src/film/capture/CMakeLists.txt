kvod_library(capture FOLDERS feed cut USES kvod_ingest kvod_recording TEST_USES kvod_cluster)
