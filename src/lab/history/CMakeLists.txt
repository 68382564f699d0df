kvod_library(history USES kvod_scenario nlohmann_json::nlohmann_json simdjson::simdjson Threads::Threads)
