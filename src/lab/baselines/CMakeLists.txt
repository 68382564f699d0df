kvod_library(baselines USES kvod_audience kvod_report TBB::tbb)
