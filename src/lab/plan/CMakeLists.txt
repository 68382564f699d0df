kvod_library(plan USES kvod_box kvod_sharing kvod_audience kvod_report kvod_baselines kvod_past TBB::tbb)
