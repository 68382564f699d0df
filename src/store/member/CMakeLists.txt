kvod_library(store_member USES kvod_store_etcd)
