# The next release, as far as tests can have one: kvod's own objects, and one that names its levels.
add_library(trial_program OBJECT trial_program.cpp)
target_link_libraries(trial_program kvod_core)
target_compile_definitions(trial_program PRIVATE KVOD_VERSION="${PROJECT_VERSION}")

if(NOT KVOD_SANITIZE)
  add_executable(kvod-trial ${PROJECT_SOURCE_DIR}/src/operate/commands/main.cpp)
  target_link_libraries(kvod-trial trial_program kvod_commands jemalloc)
  set_target_properties(kvod-trial PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
endif()
