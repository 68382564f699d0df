#include "service/store/catalog/directory_file.h"

#include <spdlog/spdlog.h>

#include "base/os/durable.h"
#include "base/os/own_file.h"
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
  try {
    const std::filesystem::path file = os::own_file(path_, may_become_an_archive);
    if (!exists(file)) return std::nullopt;
    Entries entries;
    read_archive(file, [&](const auto& key, const auto& value) { entries[key] = value; });
    return entries;
  } catch (const std::runtime_error& error) {
    if (!has_warned_.exchange(true)) {
      spdlog::warn("store: no catalog from the disk: {}", error.what());
    }
    return std::nullopt;
  }
}

std::string DirectoryFile::failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

void DirectoryFile::write_soon(Entries entries) {
  fetch_and_write_soon([entries = std::move(entries)] { return entries; });
}

void DirectoryFile::fetch_and_write_soon(std::function<Entries()> entries) {
  const std::scoped_lock lock(mutex_);
  unwritten_ = std::move(entries);
  arrived_.notify_one();
}

// What is unwritten at the stop is written then.
void DirectoryFile::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (arrived_.wait(lock, stop, [&] { return unwritten_ != nullptr; })) {
    std::function<Entries()> entries = std::exchange(unwritten_, {});
    lock.unlock();
    try {
      const auto bytes = static_cast<std::int64_t>(write(entries()));
      note_failure("");
      rest(stop, bytes * kRestForEachByte);
      lock.lock();
    } catch (const std::runtime_error& error) {
      note_failure(error.what());
      if (!rest(stop, kRestAfterFailure)) return;
      lock.lock();
      if (!unwritten_) unwritten_ = std::move(entries);
    }
  }
}

void DirectoryFile::note_failure(const std::string& cause) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(failure_, cause).empty() && !cause.empty()) {
    spdlog::warn("store: cannot keep the catalog on disk: {}", cause);
  }
}

std::uintmax_t DirectoryFile::write(const Entries& entries) const {
  if (makes_folder_) os::make_folders_durably(path_.parent_path());
  const std::filesystem::path file = os::own_file(path_, may_become_an_archive);
  // That name is ours, so what lies there is one of ours that is damaged.
  if (file != path_ && !may_become_an_archive(file)) remove(file);
  ArchiveWriter archive(file);
  for (const auto& [key, value] : entries) archive.add(key, value);
  archive.finish();
  return file_size(file);
}

}  // namespace kvod::store
