kvod_library(media_ts USES kvod_media PkgConfig::ffmpeg)
