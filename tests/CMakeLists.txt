# Each test_*.py file is one end-to-end test of the built program.
file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite IN LISTS suites)
  cmake_path(GET suite STEM name)
  string(REPLACE "test_" "end_to_end." name ${name})
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${suite}
           --basetemp ${CMAKE_CURRENT_BINARY_DIR}/${name})
  # A cluster is a dozen processes that run in real time.
  set_tests_properties(${name} PROPERTIES ENVIRONMENT KVOD=$<TARGET_FILE:kvod> PROCESSORS 4
                       TIMEOUT 900)
endforeach()
