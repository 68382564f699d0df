kvod_library(media USES kvod_os kvod_wire OpenSSL::Crypto PkgConfig::xxhash spdlog::spdlog
             Threads::Threads absl::cleanup)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_link_libraries(kvod_media PRIVATE IPSec_MB)
endif()
