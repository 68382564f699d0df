kvod_library(store_moves USES kvod_store_etcd kvod_os)
