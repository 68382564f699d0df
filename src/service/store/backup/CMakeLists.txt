kvod_library(store_backup USES kvod_os kvod_store_etcd kvod_store_format kvod_store_migrations kvod_store_level kvod_store_subscribers PkgConfig::sodium
             PkgConfig::xxhash)
