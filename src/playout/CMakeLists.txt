kvod_library(playout USES kvod_media_ts)
