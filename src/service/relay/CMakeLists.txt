kvod_library(relay USES kvod_wire PkgConfig::sodium)
