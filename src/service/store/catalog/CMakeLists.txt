kvod_library(store_catalog USES kvod_store_backup kvod_store_etcd kvod_store_format
             kvod_store_subscribers)
