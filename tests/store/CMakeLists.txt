kvod_library(real_store USES kvod_cluster kvod_store_backup kvod_store_catalog kvod_store_member
             kvod_store_moves kvod_store_sessions GTest::gmock TEST_USES kvod_daemon)
target_compile_definitions(kvod_real_store PUBLIC KVOD_PROGRAM="$<TARGET_FILE:kvod>")
add_dependencies(real_store_test kvod)
