kvod_library(scenario USES kvod_config kvod_line kvod_media absl::strings)
