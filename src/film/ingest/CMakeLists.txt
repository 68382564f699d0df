kvod_library(ingest FOLDERS read plan write delivery
             USES kvod_config kvod_os kvod_media_mp4 kvod_replication kvod_store_catalog absl::strings
                  absl::time PkgConfig::ffmpeg_filters PkgConfig::icu PkgConfig::pugixml)

# Its loop reads every pixel of a film, and GCC does not vectorize it at -O2.
if(NOT KVOD_SANITIZE)
  set_source_files_properties(read/comb_detector.cpp PROPERTIES COMPILE_OPTIONS -O3)
endif()
