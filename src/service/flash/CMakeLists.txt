kvod_library(flash USES kvod_server kvod_sharing TEST_USES rapidcheck)
