# `cmake --install` gives firmware the box library, as the package `kvod` with the target kvod::box.
include(GNUInstallDirs)

set(box_libraries "")
set(unvisited kvod_box)
while(unvisited)
  list(POP_FRONT unvisited library)
  list(APPEND box_libraries ${library})
  get_target_property(uses ${library} LINK_LIBRARIES)
  list(FILTER uses INCLUDE REGEX "^kvod_")
  list(APPEND unvisited ${uses})
  list(REMOVE_ITEM unvisited ${box_libraries})
endwhile()

set_target_properties(kvod_box PROPERTIES EXPORT_NAME box)
target_compile_features(kvod_box INTERFACE cxx_std_20)
set(package ${CMAKE_INSTALL_LIBDIR}/cmake/kvod)
set(headers ${CMAKE_INSTALL_INCLUDEDIR}/kvod)
install(TARGETS ${box_libraries} EXPORT box ARCHIVE DESTINATION ${CMAKE_INSTALL_LIBDIR}/kvod
        INCLUDES DESTINATION ${headers})
install(EXPORT box NAMESPACE kvod:: DESTINATION ${package})
install(FILES cmake/kvod-config.cmake cmake/dependencies.cmake DESTINATION ${package})
foreach(header IN ITEMS
        base/core/address base/core/bytes base/core/error base/core/ids base/core/time base/core/title
        base/core/place client/box/box client/box/decoder client/box/observer film/media/frames
        base/core/protection base/core/timeline base/core/tracks base/core/units
        protocol/wire/block protocol/wire/inlet protocol/wire/network protocol/wire/packet
        protocol/wire/packets)
  cmake_path(GET header PARENT_PATH folder)
  install(FILES src/${header}.h DESTINATION ${headers}/${folder})
endforeach()

# Only so that lint sees it. A test builds it against what is installed.
add_executable(box_example EXCLUDE_FROM_ALL packaging/box-example/main.cpp)
target_link_libraries(box_example kvod_box)
