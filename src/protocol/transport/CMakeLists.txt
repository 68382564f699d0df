kvod_library(transport FOLDERS lane link measure send
             USES kvod_auth kvod_sharing kvod_wire absl::btree PkgConfig::isal
             TEST_USES rapidcheck)
