kvod_library(store_member USES kvod_http kvod_media kvod_os kvod_store_etcd kvod_store_format
             PkgConfig::isal)
