kvod_library(http USES kvod_core PkgConfig::httplib)
