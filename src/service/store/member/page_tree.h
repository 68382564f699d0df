#pragma once

#include <filesystem>

namespace kvod::store {

// etcd keeps its records in one of bbolt's B+ trees. Its hash reads them from first to last, and so
// never uses the keys in the branch pages, by which a read finds one. This checks that those lead
// to every leaf. The database may be in use. Throws Error if it cannot be opened.
bool leads_to_every_record(const std::filesystem::path& database);

}  // namespace kvod::store
