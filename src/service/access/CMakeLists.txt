kvod_library(access USES kvod_flash kvod_media kvod_store kvod_transport TEST_USES kvod_server rapidcheck)
