kvod_library(replication USES kvod_auth kvod_http kvod_media absl::cleanup
  TEST_USES kvod_cluster)
