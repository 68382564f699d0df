set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS openapi.json)
file(READ openapi.json text)
file(CONFIGURE OUTPUT openapi.inc CONTENT "R\"kvod_api(@text@)kvod_api\"" @ONLY)

kvod_library(api USES kvod_gateway kvod_office)
target_include_directories(kvod_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
target_compile_options(kvod_api PRIVATE -Wno-mismatched-new-delete)  # as in the gateway
