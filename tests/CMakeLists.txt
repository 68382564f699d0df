# Each test_*.py file is one end-to-end test of the built program.
file(GLOB suites CONFIGURE_DEPENDS test_*.py)
foreach(suite IN LISTS suites)
  cmake_path(GET suite STEM name)
  string(REGEX REPLACE "^test_" "" name ${name})
  kvod_end_to_end_test(${name} ${suite})
endforeach()
