#include "film/media/asset_folder.h"

#include <spdlog/spdlog.h>

#include <charconv>

#include "base/core/error.h"
#include "base/os/durable.h"

namespace kvod::media {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kWhole = ".asset";
constexpr std::string_view kPartial = ".partial";
constexpr std::string_view kScratch = ".scratch";

AssetIndex require_title(AssetIndex index, TitleId title) {
  if (index.title() != title) throw Error("the file holds film {}", to_hex(index.title()));
  return index;
}

AssetIndex read_index(const fs::path& path, TitleId title) {
  return require_title(AssetIndex::read(File(path, File::Mode::kRead)), title);
}

}  // namespace

AssetFolder::AssetFolder(fs::path folder) : folder_(std::move(folder)) {
  os::make_folders_durably(folder_);
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
    if (entry.path().extension() == kScratch) fs::remove(entry.path());
  }
  for (const TitleId title : list()) {
    if (fs::exists(whole_path(title))) take_up(title);
  }
}

std::shared_ptr<const AssetIndex> AssetFolder::index_of(TitleId title) const {
  const std::scoped_lock lock(mutex_);
  const auto found = whole_.find(title);
  return found == whole_.end() ? nullptr : found->second;
}

std::set<TitleId> AssetFolder::list() const {
  std::set<TitleId> titles;
  if (!fs::exists(folder_)) os::make_folders_durably(folder_);  // wiped under a running server
  for (const fs::directory_entry& entry : fs::directory_iterator(folder_)) {
    const fs::path kind = entry.path().extension();
    const std::optional<TitleId> title = title_from_hex(entry.path().stem().string());
    if (title && (kind == kWhole || kind == kPartial)) titles.insert(*title);
  }
  return titles;
}

AssetFolder::Counters AssetFolder::counters() const {
  const std::scoped_lock lock(mutex_);
  return {whole_.size(), withdrawn_};
}

wire::BlockRef AssetFolder::read(wire::BlockName name) {
  const IndexRef index = index_of(name.title);
  if (!index || name.index < 0 || name.index >= index->timeline().blocks()) return nullptr;
  try {
    // Opening it each time keeps no descriptor for each film, and notices a deleted file.
    const File file(whole_path(name.title), File::Mode::kReadUncached);
    if (wire::BlockRef block = index->read_block(file, AssetIndex::entry_of(name))) return block;
    throw Error("block {} is damaged", name.index);
  } catch (const Error& error) {
    withdraw(name.title, index, error.what());
    return nullptr;
  }
}

void AssetFolder::check_index(TitleId title) {
  const IndexRef index = index_of(title);
  if (!index) return;
  try {
    read_index(whole_path(title), title);
  } catch (const Error& error) {
    withdraw(title, index, error.what());
  }
}

void AssetFolder::install(TitleId title, const fs::path& file) {
  auto index = std::make_shared<const AssetIndex>(require_title(verify_asset(file), title));
  os::sync(file);  // the slow part, before the lock
  const std::scoped_lock lock(renaming_);
  os::move_durably(file, whole_path(title));
  fs::remove(partial_path(title));
  set(title, std::move(index));
}

void AssetFolder::remove(TitleId title) {
  const std::scoped_lock lock(renaming_);
  set(title, nullptr);
  fs::remove(whole_path(title));
  fs::remove(partial_path(title));
}

fs::path AssetFolder::whole_path(TitleId title) const {
  return folder_ / to_hex(title).append(kWhole);
}

fs::path AssetFolder::partial_path(TitleId title) const {
  return folder_ / to_hex(title).append(kPartial);
}

fs::path AssetFolder::scratch_path() {
  return folder_ / std::to_string(++scratch_files_).append(kScratch);
}

void AssetFolder::take_up(TitleId title) {
  try {
    set(title, std::make_shared<const AssetIndex>(read_index(whole_path(title), title)));
  } catch (const Error& error) {
    withdraw(title, nullptr, error.what());
  }
}

void AssetFolder::withdraw(TitleId title, const IndexRef& suspect, std::string_view reason) {
  const std::scoped_lock lock(renaming_);
  if (index_of(title) != suspect) return;  // already withdrawn, or replaced since it was read
  set(title, nullptr);
  ++withdrawn_;
  spdlog::warn("film {} is withdrawn: {}", to_hex(title), reason);
  std::error_code already_gone;
  fs::rename(whole_path(title), partial_path(title), already_gone);
}

void AssetFolder::set(TitleId title, IndexRef index) {
  const std::scoped_lock lock(mutex_);
  if (index) {
    whole_[title] = std::move(index);
  } else {
    whole_.erase(title);
  }
}

std::string to_hex(TitleId title) { return fmt::format("{:016x}", raw(title)); }

std::optional<TitleId> title_from_hex(std::string_view text) {
  std::uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, 16);
  return to_hex(TitleId{value}) == text ? std::optional(TitleId{value}) : std::nullopt;
}

}  // namespace kvod::media
