kvod_library(access USES kvod_store kvod_transport TEST_USES kvod_server rapidcheck)
