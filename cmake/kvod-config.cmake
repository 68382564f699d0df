# find_package(kvod) reads this, once it is installed.
block()
  set(KVOD_BOX_ONLY ON)
  include(${CMAKE_CURRENT_LIST_DIR}/dependencies.cmake)
endblock()
include(${CMAKE_CURRENT_LIST_DIR}/box.cmake)
