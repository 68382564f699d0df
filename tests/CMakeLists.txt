# Each test_*.py file tests the built program. One that is not named here is taken to keep real
# time, and to mostly wait.

# These have no deadline to keep, so they run while the machine is busy.
set(untimed architecture audit_checks audit_households captions check damaged_masters flash_plan
            formats ingest ingest_frames ingest_pictures ingest_sound ingest_timing ingest_tracks
            manual masters numbers open_scenarios page_model plan rates sidecars token)

# These run several clusters at once, or a crowd. Their tests may share one run, so they stay whole.
set(wide hosts storm)

# These have a live feed, which does not wait for a recorder that is short of cores.
set(live capture capture_faults capture_orders channels dash_live roll_and_finish rolling sites)

# A file is split into shares that run side by side, and the longest shares start first.
set(share_s 120)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS times.txt)
file(READ times.txt times)

file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite IN LISTS suites)
  cmake_path(GET suite STEM name)
  string(REGEX REPLACE "^test_" "" name ${name})
  string(REGEX MATCHALL "[0-9]+ test_${name}::" seconds "${times}")
  list(LENGTH seconds count)
  list(TRANSFORM seconds REPLACE " .*" "+")
  string(JOIN "" seconds ${seconds})
  math(EXPR shares "(${seconds}0) / ${share_s} + 1")
  if(count EQUAL 0)  # a file that has never been timed
    set(seconds ${share_s}+)
  elseif(shares GREATER count)
    set(shares ${count})
  endif()
  math(EXPR cost "(${seconds}0) / ${shares}")

  set(label real_time)
  set(cores 2)
  if(name IN_LIST untimed)
    set(label untimed)
  elseif(KVOD_SANITIZE OR name IN_LIST wide)
    # These keep time only with cores to spare. Wide claims must start first, since ctest gives
    # each core that comes free to any test that fits.
    set(cores 8)
    set(cost 1000)
    set(shares 1)
  elseif(name STREQUAL "run")  # each test starts ten nodes or more
    set(cores 8)
    set(cost 2000)
  elseif(name IN_LIST live)
    set(cores 4)
    set(cost 250)
  endif()
  kvod_end_to_end_test(${name} ${suite} LABEL ${label} CORES ${cores} COST ${cost} SHARES ${shares})
endforeach()
