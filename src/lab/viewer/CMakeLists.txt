kvod_library(viewer USES kvod_audience kvod_auth kvod_box kvod_history)
