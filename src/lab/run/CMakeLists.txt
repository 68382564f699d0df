kvod_library(run USES kvod_past TBB::tbb kvod_hosts)
