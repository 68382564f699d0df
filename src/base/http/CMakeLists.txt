kvod_library(http USES kvod_tls PkgConfig::httplib)
