kvod_library(commands USES
  kvod_api
  kvod_cluster
  kvod_core
  kvod_daemon
  kvod_upkeep
  kvod_ingest
  kvod_office
  kvod_plan
  kvod_report
  kvod_gateway
  kvod_watch
  kvod_run
  kvod_simulate
  kvod_store_backup
  kvod_store_catalog
  kvod_store_member
  kvod_store_subscribers
  absl::time
  spdlog::spdlog
)

add_executable(kvod main.cpp)
target_link_libraries(kvod kvod_commands)
if(NOT KVOD_SANITIZE)  # which bring their own allocator
  target_link_libraries(kvod jemalloc)
endif()
set_target_properties(kvod PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
