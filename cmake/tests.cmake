# Which tests run in which build, and how much of the machine each is given.
find_package(GTest REQUIRED)
include(GoogleTest)

# Suites that wait on the real clock, for sockets, threads or etcd.
set(real_time_suites http io real_store replication)
# These have so many short cases that each runs as one process.
set(whole_suites http io replication)
set(real_time_launcher ${PROJECT_SOURCE_DIR}/scripts/timed-test)

# The address build runs every unit suite, and the thread build those that start threads.
set(address_suites ".")
set(address_end_to_end "^(demo|up)$")
set(thread_suites "^(history|http|io|media|real_store|recording|replication)$")
set(thread_end_to_end "^(demo|threads|up)$")
# Both leave out the store's fault tests, which spend their time in etcd, and over half the swarm.
string(JOIN ":" sanitized_filter -UnderLoad.* Member.* Disks/* Spread/* OneBadMember.* SwarmDraws.* Hard/*
       MixedRates.AControl* MixedRates.ANewcomer* Seed/OverloadSwarm.*/?? Overload.ExpectedToFail*
       RecordingModel/*)
foreach(index 0 1 3 4 5)  # the slowest
  string(APPEND sanitized_filter :*/OverloadSwarm.*/${index})
endforeach()
foreach(shard RANGE 12 31)
  string(APPEND sanitized_filter :Shard/*/${shard})
endforeach()

# ctest starts the tests with the highest cost first, and a cost is in seconds. These suites have
# the longest unit tests.
set(long_suites fuzz real_store simulate)

if(KVOD_SANITIZE)
  set(test_prefix ${KVOD_SANITIZE}.)
endif()

add_library(test_main OBJECT EXCLUDE_FROM_ALL ${CMAKE_CURRENT_LIST_DIR}/test_main.cpp)
target_link_libraries(test_main GTest::gmock spdlog::spdlog)

# The properties of a test that takes so many cores. One that keeps real time has them to itself.
function(kvod_claim properties label cores)
  set(claim LABELS ${label} PROCESSORS ${cores})
  if(label STREQUAL real_time)
    list(APPEND claim RESOURCE_GROUPS ${cores},cores:1)
  endif()
  set(${properties} ${claim} PARENT_SCOPE)
endfunction()

function(kvod_unit_tests name)
  cmake_parse_arguments(arg "" "" "SOURCES;USES" ${ARGN})
  add_executable(${name}_test EXCLUDE_FROM_ALL ${arg_SOURCES})
  target_link_libraries(${name}_test ${arg_USES} test_main)
  # Tests run in the root, since an absolute path would keep checkouts from sharing the cache.
  target_compile_definitions(${name}_test PRIVATE KVOD_SOURCE_DIR=".")

  set(filter "*")
  if(KVOD_SANITIZE)
    if(NOT name MATCHES "${${KVOD_SANITIZE}_suites}")
      return()
    endif()
    set(filter ${sanitized_filter})
    kvod_use_precompiled(${name}_test test_headers)
  endif()
  set_target_properties(${name}_test PROPERTIES EXCLUDE_FROM_ALL OFF)

  kvod_claim(claim virtual_time 1)
  if(name IN_LIST real_time_suites)
    kvod_claim(claim real_time 2)
    # CMake 3.25 has no other way to put a launcher before a discovered test.
    set_target_properties(${name}_test PROPERTIES CROSSCOMPILING_EMULATOR ${real_time_launcher})
  endif()
  set(cost 0)
  if(name IN_LIST long_suites)
    set(cost 30)
  endif()

  if(name IN_LIST whole_suites)
    add_test(NAME ${test_prefix}${name} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
             COMMAND ${real_time_launcher} $<TARGET_FILE:${name}_test> --gtest_filter=${filter})
    set_tests_properties(${test_prefix}${name} PROPERTIES ${claim} COST 100 TIMEOUT 600)
  else()
    gtest_discover_tests(${name}_test TEST_PREFIX ${test_prefix}${name}. TEST_FILTER ${filter}
                         DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         WORKING_DIRECTORY ${PROJECT_SOURCE_DIR}
                         PROPERTIES ${claim} COST ${cost} TIMEOUT 600)
  endif()
endfunction()

# Runs a pytest file, in as many shares as asked, each of which takes CORES.
function(kvod_end_to_end_test name file)
  cmake_parse_arguments(arg "" "LABEL;CORES;COST;SHARES" "" ${ARGN})
  if(KVOD_SANITIZE AND NOT name MATCHES "${${KVOD_SANITIZE}_end_to_end}")
    return()
  endif()
  kvod_claim(claim ${arg_LABEL} ${arg_CORES})
  foreach(share RANGE 1 ${arg_SHARES})
    set(part ${name})
    if(arg_SHARES GREATER 1)
      string(APPEND part .${share})
    endif()
    set(test ${test_prefix}end_to_end.${part})
    # pytest empties this folder, so its name must be one that no folder of sources has.
    set(folder ${CMAKE_CURRENT_BINARY_DIR}/${name}.${share})
    add_test(NAME ${test} COMMAND ${${arg_LABEL}_launcher}
             /usr/bin/python3 -B -m pytest -q -p no:cacheprovider -o xfail_strict=true ${file}
             --share=${share}/${arg_SHARES} --basetemp=${folder} --junitxml=${folder}.xml)
    set_tests_properties(${test} PROPERTIES ENVIRONMENT KVOD=$<TARGET_FILE:kvod>
                         ${claim} COST ${arg_COST} TIMEOUT 900
                         FAIL_REGULAR_EXPRESSION "[0-9]+ skipped")
  endforeach()
endfunction()
