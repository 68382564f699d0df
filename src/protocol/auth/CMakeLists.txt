kvod_library(auth USES kvod_wire PkgConfig::sodium)
