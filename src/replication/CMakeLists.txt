kvod_library(replication USES kvod_auth kvod_media PkgConfig::httplib absl::cleanup
  TEST_USES kvod_cluster)
