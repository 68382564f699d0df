# The example box of release 3.0.0, for test_released_box.py. A clone may have no history, so the
# release's sources are kept as a sample. This made it:
#   git archive f88545f CMakeLists.txt cmake packaging/box-example src/base/{core,os} src/protocol \
#       src/film/media src/client/box src/service/{capacity,sharing} ':!*_test.cpp' | xz -9
if(KVOD_SANITIZE)
  return()
endif()

set(sources ${PROJECT_SOURCE_DIR}/tests/samples/version-3.box-source.tar.xz)
# CMake would take a relative path for today's target of the same name.
set(box ${CMAKE_CURRENT_BINARY_DIR}/build/box_example)
add_custom_command(
  OUTPUT ${box}
  DEPENDS ${sources}
  COMMAND tar -xf ${sources} --one-top-level=source
  COMMAND ${CMAKE_COMMAND} -S source -B build -G Ninja -DKVOD_BOX_ONLY=ON -DBUILD_TESTING=OFF
          --log-level=WARNING
  COMMAND ${CMAKE_COMMAND} -E env CCACHE_BASEDIR=${CMAKE_CURRENT_BINARY_DIR} CCACHE_NOHASHDIR=1
          ${CMAKE_COMMAND} --build build --target box_example -j 6
  VERBATIM)
add_custom_target(released_box ALL DEPENDS ${box})
