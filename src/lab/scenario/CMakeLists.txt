kvod_library(scenario USES absl::strings absl::time csv PkgConfig::icu kvod_config kvod_line kvod_media absl::strings)
