kvod_library(store_sessions USES kvod_store_etcd kvod_store_format PkgConfig::sodium)
