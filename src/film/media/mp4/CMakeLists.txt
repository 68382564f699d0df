kvod_library(media_mp4 USES kvod_media_ts OpenSSL::Crypto)
