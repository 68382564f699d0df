kvod_library(store_migrations FOLDERS first_level
             USES kvod_store_etcd kvod_store_format kvod_store_sessions)
