kvod_library(transport USES kvod_wire kvod_policy PkgConfig::isal TEST_USES rapidcheck)
