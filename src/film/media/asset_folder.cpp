#include "film/media/asset_folder.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <charconv>

#include "base/core/error.h"
#include "base/os/durable.h"
#include "base/os/entropy.h"

namespace kvod::media {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kWhole = ".asset";
constexpr std::string_view kPartial = ".partial";
constexpr std::string_view kScratch = ".scratch";
constexpr std::uint64_t kFullBelowBytes = 1 << 20;

AssetIndex require_title(AssetIndex index, TitleId title) {
  if (index.title() != title) throw Error("the file holds film {}", to_hex(index.title()));
  return index;
}

std::optional<TitleId> title_of(const fs::path& file) {
  return title_from_hex(file.stem().string());
}

}  // namespace

AssetFolder::AssetFolder(fs::path folder)
    : folder_(std::move(folder)), scratch_prefix_(fmt::format("{:x}-", os::fresh_seed())) {
  try {
    os::make_folders_durably(folder_);
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot prepare the films' folder: {}", error.what());
  }
  scan();
}

void AssetFolder::scan() {
  std::set<TitleId> present;
  for (const fs::path& file : files()) {
    if (file.extension() == kScratch && !file.filename().string().starts_with(scratch_prefix_)) {
      std::error_code read_only;
      fs::remove(file, read_only);
    }
    if (const auto title = title_of(file); title && file.extension() == kWhole) {
      present.insert(*title);
    }
  }
  for (const TitleId title : whole_films()) {
    if (!present.contains(title)) check_index(title);
  }
  for (const TitleId title : present) {
    if (!holds(title)) take_up(title);
  }
  const std::string trouble = lack_of_room(std::max(bytes_refused_.load(), kFullBelowBytes));
  const std::scoped_lock lock(renaming_, mutex_);
  std::erase_if(misnamed_, [&](TitleId title) { return !present.contains(title); });
  trouble_ = trouble;
}

std::shared_ptr<const AssetIndex> AssetFolder::index_of(TitleId title) const {
  const std::scoped_lock lock(mutex_);
  const auto found = whole_.find(title);
  return found == whole_.end() ? nullptr : found->second.index;
}

std::vector<TitleId> AssetFolder::whole_films() const {
  const std::scoped_lock lock(mutex_);
  std::vector<TitleId> titles;
  titles.reserve(whole_.size());
  for (const auto& [title, film] : whole_) titles.push_back(title);
  return titles;
}

std::set<TitleId> AssetFolder::list() const {
  std::set<TitleId> titles;
  for (const fs::path& file : files()) {
    const std::optional<TitleId> title = title_of(file);
    if (title && (file.extension() == kWhole || file.extension() == kPartial)) {
      titles.insert(*title);
    }
  }
  return titles;
}

AssetFolder::Condition AssetFolder::condition() const {
  const std::scoped_lock lock(mutex_);
  double peak_kbps = 0;
  for (const auto& [title, film] : whole_) peak_kbps = std::max(peak_kbps, film.peak_kbps);
  return {whole_.size(), withdrawn_, peak_kbps, trouble_};
}

wire::BlockRef AssetFolder::read(wire::BlockName name) {
  const IndexRef index = index_of(name.title);
  if (!index || name.index < 0 || name.index >= index->timeline().blocks()) return nullptr;
  wire::BlockRef block;
  // Opening it each time keeps no descriptor for each film, and notices a deleted file.
  examine(name.title, index, File::Mode::kReadUncached, [&](const File& file) {
    block = index->read_block(file, AssetIndex::entry_of(name));
    if (!block) throw Error("block {} is damaged", name.index);
  });
  return block;
}

void AssetFolder::check_index(TitleId title) {
  const IndexRef index = index_of(title);
  if (!index) return;
  examine(title, index, File::Mode::kRead,
          [&](const File& file) { require_title(AssetIndex::read(file), title); });
}

void AssetFolder::require_room(std::uint64_t bytes) {
  if (!fs::exists(folder_)) os::make_folders_durably(folder_);  // wiped under a running server
  const std::string trouble = lack_of_room(bytes);
  if (trouble.empty()) return;
  bytes_refused_ = bytes;
  const std::scoped_lock lock(mutex_);
  trouble_ = trouble;
  throw Error("{}", trouble);
}

void AssetFolder::install(TitleId title, const fs::path& file) {
  auto index = std::make_shared<const AssetIndex>(require_title(verify_asset(file), title));
  os::sync(file);  // the slow part, before the lock
  const std::scoped_lock lock(renaming_);
  os::move_durably(file, whole_path(title));
  fs::remove(partial_path(title));
  misnamed_.erase(title);
  bytes_refused_ = 0;
  set(title, std::move(index));
}

void AssetFolder::remove(TitleId title) {
  const std::scoped_lock lock(renaming_);
  fs::remove(whole_path(title));
  set(title, nullptr);
  fs::remove(partial_path(title));
}

fs::path AssetFolder::whole_path(TitleId title) const {
  return folder_ / to_hex(title).append(kWhole);
}

fs::path AssetFolder::partial_path(TitleId title) const {
  return folder_ / to_hex(title).append(kPartial);
}

fs::path AssetFolder::scratch_path() {
  return folder_ / fmt::format("{}{}{}", scratch_prefix_, ++scratch_files_, kScratch);
}

// A folder that cannot be read has none.
std::vector<fs::path> AssetFolder::files() const {
  std::vector<fs::path> found;
  std::error_code failure;
  for (fs::directory_iterator next(folder_, failure), end; next != end; next.increment(failure)) {
    found.push_back(next->path());
  }
  return found;
}

std::string AssetFolder::lack_of_room(std::uint64_t bytes) const {
  if (::access(folder_.c_str(), R_OK | W_OK | X_OK) != 0) {
    const std::string cause = std::generic_category().message(errno);
    return fmt::format("cannot write to {}: {}", folder_.string(), cause);
  }
  std::error_code unknown;
  const std::uint64_t available = fs::space(folder_, unknown).available;
  if (unknown || available >= bytes) return "";
  return fmt::format("the disk is full: no space for {:.1f} MB in {}, which has {:.1f} MB free",
                     bytes / 1e6, folder_.string(), available / 1e6);
}

void AssetFolder::take_up(TitleId title) {
  const std::scoped_lock lock(renaming_);
  if (holds(title) || misnamed_.contains(title)) return;
  examine(title, nullptr, File::Mode::kRead, [&](const File& file) {
    set(title, std::make_shared<const AssetIndex>(require_title(AssetIndex::read(file), title)));
  });
}

// Withdraws the film if `check` throws. A file that will not even open says nothing of its
// contents: its disk may be back in a moment, so it keeps its name for the next scan.
void AssetFolder::examine(TitleId title, const IndexRef& index, File::Mode mode,
                          const std::function<void(const File&)>& check) {
  std::optional<File> file;
  try {
    check(file.emplace(whole_path(title), mode));
  } catch (const Error& error) {
    if (file || index) withdraw(title, index, error.what(), file.has_value());
  }
}

void AssetFolder::withdraw(TitleId title, const IndexRef& suspect, std::string_view reason,
                           bool damaged) {
  const std::scoped_lock lock(renaming_);
  if (index_of(title) != suspect) return;  // already withdrawn, or replaced since it was read
  set(title, nullptr);
  ++withdrawn_;
  spdlog::warn("film {} is withdrawn: {}", to_hex(title), reason);
  if (!damaged) return;
  std::error_code failure;
  fs::rename(whole_path(title), partial_path(title), failure);
  if (failure == std::errc::read_only_file_system || failure == std::errc::permission_denied) {
    misnamed_.insert(title);
  }
}

void AssetFolder::set(TitleId title, IndexRef index) {
  const double peak_kbps = index ? index->peak_kbps() : 0;
  const std::scoped_lock lock(mutex_);
  if (index) {
    whole_[title] = {std::move(index), peak_kbps};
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
