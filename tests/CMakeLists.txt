# Each test_*.py file tests the built program. One that is not named here is taken to be short, to
# keep real time, and to mostly wait.

# These have no deadline to keep, so they run while the machine is busy.
set(untimed architecture audit_checks audit_households captions check damaged_masters flash_plan
            ingest ingest_pictures ingest_timing ingest_tracks masters open_scenarios plan sidecars
            token)
# These start first. Each share of a file runs beside the others, and should take under two minutes.
set(long audit awkward_films bad_night films hls hosts ingest ingest_pictures ingest_timing
         ingest_tracks long_pause operating plan rtsp run subscribers viewings watch web web_faults)
# The samples of upgrade have fixed addresses, so that file must stay whole.
set(shares_of_bad_night 2)
set(shares_of_catalog 3)
set(shares_of_catalog_upkeep 3)
set(shares_of_disks 2)
set(shares_of_drains 2)
set(shares_of_films 2)
set(shares_of_flash 2)
set(shares_of_hls 2)
set(shares_of_ingest 2)
set(shares_of_ingest_pictures 2)
set(shares_of_ingest_timing 2)
set(shares_of_ingest_tracks 2)
set(shares_of_keys 2)
set(shares_of_lapses 3)
set(shares_of_places 2)
set(shares_of_plan 3)
set(shares_of_restore 3)
set(shares_of_rtsp 4)
set(shares_of_run 3)
set(shares_of_troubles_of_disks 2)
set(shares_of_troubles_of_networks 4)
set(shares_of_troubles_of_the_store 2)
set(shares_of_viewings 3)

file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite IN LISTS suites)
  cmake_path(GET suite STEM name)
  string(REGEX REPLACE "^test_" "" name ${name})
  set(label real_time)
  set(cores 2)
  set(cost 100)
  set(shares 1)
  if(name IN_LIST untimed)
    set(label untimed)
  endif()
  if(name IN_LIST long)
    set(cost 200)
  endif()
  # A sanitized cluster, or a storm, keeps time only on a quiet machine. Wide claims must start
  # first, since ctest gives each core that comes free to any test that fits.
  if(KVOD_SANITIZE AND name STREQUAL "demo")
    set(cores 16)
    set(cost 400)
  elseif(KVOD_SANITIZE OR name STREQUAL "storm")
    set(cores 8)
    set(cost 300)
  endif()
  if(DEFINED shares_of_${name})
    set(shares ${shares_of_${name}})
  endif()
  kvod_end_to_end_test(${name} ${suite} LABEL ${label} CORES ${cores} COST ${cost} SHARES ${shares})
endforeach()
