#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "operate/cluster/process.h"
#include "real_store.h"

namespace kvod::store {

std::string content_of(const std::filesystem::path& file);
std::vector<std::size_t> places_of(const std::filesystem::path& file, std::string_view bytes);
void overwrite(const std::filesystem::path& file, std::size_t at, std::string_view bytes);

// Writes a record that can then be damaged in any member's database, whether that runs or is
// killed: each has committed it, to a page that it will not copy again. Returns the write's
// revision.
std::int64_t store_at_rest(const RealStore& store, const std::string& key,
                           const std::string& value);

// Flips the lowest bit, in each copy of `bytes`: free pages may hold older ones. Throws Error if
// there is none.
void flip_last_byte_of(const std::filesystem::path& file, std::string_view bytes);

// Raises by one a key in the middle of each branch page of a member's database, after which a
// search misses some records, though a reading from first to last does not. Throws Error if there
// is none.
void misdirect_searches(const std::filesystem::path& database);

// While this lives, no sync by a member's etcd returns. An etcd that is started later is free.
class HungDisk {
 public:
  enum class Files : std::uint8_t { kAll, kLog };

  HungDisk(const RealStore& store, std::size_t member, Files files);

 private:
  cluster::Process strace_;
};

// Runs a member none of whose etcds ever gets a sync of its log back.
cluster::Process start_with_a_hung_log(const RealStore& store, std::size_t member);

// Runs a member whose guard takes `delay` to open each connection. Its etcd is not slowed.
cluster::Process start_with_a_slow_guard(const RealStore& store, std::size_t member,
                                         std::chrono::milliseconds delay);

}  // namespace kvod::store
