kvod_library(core USES fmt::fmt absl::flat_hash_map absl::flat_hash_set absl::inlined_vector
             PkgConfig::utf8proc)
