kvod_library(flash_folder USES kvod_flash kvod_media Boost::headers)
