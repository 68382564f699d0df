kvod_library(emulator USES kvod_io kvod_line)
