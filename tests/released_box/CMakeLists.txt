# The example box of release 3.0.0, built from that release's commit, for test_released_box.py.
if(KVOD_SANITIZE)
  return()
endif()

set(release f88545f176682ca479b912ec5f4e366adde646c0)
add_custom_command(
  OUTPUT build/box_example
  COMMAND git -C ${PROJECT_SOURCE_DIR} archive --prefix=source/
          --output=${CMAKE_CURRENT_BINARY_DIR}/source.tar ${release}
          CMakeLists.txt cmake packaging/box-example src
  COMMAND tar -xf source.tar
  COMMAND ${CMAKE_COMMAND} -S source -B build -G Ninja -DKVOD_BOX_ONLY=ON -DBUILD_TESTING=OFF
  COMMAND ${CMAKE_COMMAND} --build build --target box_example -j 6
  VERBATIM)
add_custom_target(released_box ALL DEPENDS build/box_example)
