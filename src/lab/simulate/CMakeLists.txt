kvod_library(simulate USES kvod_access kvod_past kvod_report kvod_server kvod_viewer)
