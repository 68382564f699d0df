kvod_library(box USES kvod_auth kvod_media kvod_transport TEST_USES kvod_access kvod_server rapidcheck)
