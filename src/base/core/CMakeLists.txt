kvod_library(core USES fmt::fmt absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
             PkgConfig::utf8proc)
set_source_files_properties(program.cpp PROPERTIES COMPILE_DEFINITIONS KVOD_VERSION="${PROJECT_VERSION}")
