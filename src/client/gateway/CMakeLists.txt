file(GLOB site CONFIGURE_DEPENDS site/*)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${site})
set(entries "")
foreach(file IN LISTS site)
  cmake_path(GET file FILENAME name)
  file(READ ${file} text)
  string(APPEND entries "{\"/${name}\", R\"kvod_site(${text})kvod_site\"},\n")
endforeach()
file(CONFIGURE OUTPUT site.inc CONTENT "@entries@" @ONLY)

kvod_library(gateway FOLDERS hls rtsp web USES kvod_settop kvod_playout kvod_daemon kvod_office kvod_upkeep
  kvod_net  kvod_media_mp4 absl::btree absl::time PkgConfig::pugixml OpenSSL::SSL PkgConfig::icu PkgConfig::uriparser)
target_include_directories(kvod_gateway PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
# GCC 12 takes Asio's allocation of a coroutine for a mismatch whenever it inlines only half of it.
target_compile_options(kvod_gateway PRIVATE -Wno-mismatched-new-delete)
