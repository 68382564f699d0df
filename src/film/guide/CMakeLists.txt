kvod_library(guide USES kvod_capture absl::strings absl::time PkgConfig::pugixml ZLIB::ZLIB)
