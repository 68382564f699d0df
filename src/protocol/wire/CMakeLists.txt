kvod_library(wire USES kvod_core Boost::headers TEST_USES rapidcheck)
