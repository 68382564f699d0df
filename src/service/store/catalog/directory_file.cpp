#include "service/store/catalog/directory_file.h"

#include <spdlog/spdlog.h>

#include "base/os/durable.h"
#include "service/store/backup/archive.h"
#include "service/store/etcd/connection.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

// Servers' entries change all evening, and must not wear out a drive: 6,000 titles rest for 15 s.
constexpr Duration kRestForEachByte = 10us;
constexpr Duration kRestAfterFailure = 5s;

}  // namespace

DirectoryFile::DirectoryFile(std::filesystem::path path, bool makes_folder)
    : path_(std::move(path)),
      makes_folder_(makes_folder),
      thread_(std::bind_front(&DirectoryFile::run, this)) {}

std::optional<Entries> DirectoryFile::read() const {
  std::error_code ignored;
  if (!std::filesystem::exists(path_, ignored)) return std::nullopt;
  try {
    Entries entries;
    read_archive(path_, [&](const auto& key, const auto& value) { entries[key] = value; });
    return entries;
  } catch (const std::runtime_error& error) {
    spdlog::warn("store: no catalog from the disk: {}", error.what());
    std::filesystem::remove(path_, ignored);  // a writer replaces only what looks like an archive
    return std::nullopt;
  }
}

void DirectoryFile::write_soon(Entries entries) {
  const std::scoped_lock lock(mutex_);
  unwritten_ = std::move(entries);
  arrived_.notify_one();
}

// What is unwritten at the stop is written then.
void DirectoryFile::run(const std::stop_token& stop) {
  bool warned = false;
  std::unique_lock lock(mutex_);
  while (arrived_.wait(lock, stop, [&] { return unwritten_.has_value(); })) {
    Entries entries = std::exchange(unwritten_, {}).value();
    lock.unlock();
    try {
      rest(stop, static_cast<std::int64_t>(write(entries)) * kRestForEachByte);
      warned = false;
      lock.lock();
    } catch (const std::runtime_error& error) {
      if (!std::exchange(warned, true)) {
        spdlog::warn("store: cannot keep the catalog on disk: {}", error.what());
      }
      if (!rest(stop, kRestAfterFailure)) return;
      lock.lock();
      if (!unwritten_) unwritten_ = std::move(entries);
    }
  }
}

std::uintmax_t DirectoryFile::write(const Entries& entries) const {
  if (makes_folder_) os::make_folders_durably(path_.parent_path());
  ArchiveWriter archive(path_);
  for (const auto& [key, value] : entries) archive.add(key, value);
  archive.finish();
  return std::filesystem::file_size(path_);
}

}  // namespace kvod::store
