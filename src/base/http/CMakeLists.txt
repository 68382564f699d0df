kvod_library(http USES kvod_net kvod_os kvod_tls PkgConfig::httplib)
target_compile_options(kvod_http PRIVATE -Wno-mismatched-new-delete)  # as in base/net
