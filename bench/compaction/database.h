#pragma once

#include <cstdint>
#include <filesystem>

namespace kvod::store {

// Writes a database for etcd that holds so many positions, in seconds. Sending 25 million through
// etcd would take half an hour.
void write_database(const std::filesystem::path& path, std::uint64_t positions);

}  // namespace kvod::store
