kvod_library(tls USES kvod_core OpenSSL::SSL)
