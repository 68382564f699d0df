kvod_library(plan USES kvod_box kvod_policy kvod_audience kvod_report kvod_baselines TBB::tbb)
