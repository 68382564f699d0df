#include "film/media/asset_folder.h"

#include <absl/cleanup/cleanup.h>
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
constexpr std::string_view kAttached = ".attached";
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

AssetFolder::AssetFolder(fs::path folder, std::optional<ServerId> owner)
    : folder_(std::move(folder)),
      owner_(owner),
      scratch_prefix_(fmt::format("{:x}-", os::fresh_seed())) {
  scan();
}

bool AssetFolder::may_delete() const {
  const std::optional<DiskLabel> label = read_label(folder_);
  return label && label->owner == owner_ && ::access(folder_.c_str(), W_OK) == 0;
}

void AssetFolder::scan() {
  prepare();
  const std::optional<DiskLabel> label = read_label(folder_);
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
    if (present.contains(title)) continue;
    other_owner() ? withdraw(title, index_of(title), "the folder is another server's", false)
                  : check_index(title);
  }
  for (const TitleId title : present) {
    if (!holds(title)) take_up(title);
  }
  const std::string trouble = lack_of_room(std::max(bytes_refused_.load(), kFullBelowBytes));
  std::error_code unknown;
  const std::uint64_t free_bytes = fs::space(folder_, unknown).available;
  // A disk may have come or gone since the listing began.
  const bool one_disk = label && label->owner == owner_ && label == read_label(folder_);
  const std::scoped_lock renaming(renaming_);
  std::erase_if(misnamed_,
                [&](TitleId title) { return !present.contains(title) || set_aside(title); });
  const std::scoped_lock lock(mutex_);
  trouble_ = trouble;
  free_bytes_ = unknown ? 0 : free_bytes;
  census_ = {one_disk ? label->number : 0, std::move(present)};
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
    if (title && (file.extension() == kWhole || file.extension() == kPartial ||
                  file.extension() == kAttached)) {
      titles.insert(*title);
    }
  }
  return titles;
}

AssetFolder::Condition AssetFolder::condition() const {
  const std::scoped_lock lock(mutex_);
  return {whole_.size(), withdrawn_, trouble_, free_bytes_};
}

double AssetFolder::peak_kbps(TitleId title) const {
  const std::scoped_lock lock(mutex_);
  const auto film = whole_.find(title);
  return film == whole_.end() ? 0 : film->second.peak_kbps;
}

AssetFolder::Census AssetFolder::census() const {
  const std::scoped_lock lock(mutex_);
  return census_;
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
  if (other_owner()) throw Error("{}", lack_of_room(0));
  os::move_durably(file, whole_path(title));
  fs::remove(partial_path(title));
  misnamed_.erase(title);
  bytes_refused_ = 0;
  set(title, std::move(index));
  const std::scoped_lock counting(mutex_);
  census_.films.insert(title);
}

void AssetFolder::remove(TitleId title) {
  const std::scoped_lock lock(renaming_);
  fs::remove(whole_path(title));
  set(title, nullptr);
  fs::remove(partial_path(title));
  fs::remove(attached_path(title));
}

void AssetFolder::keep_attachments(TitleId title, std::string_view bytes) {
  const fs::path draft = scratch_path();
  const absl::Cleanup discard = [&draft] {
    std::error_code ignored;
    fs::remove(draft, ignored);
  };
  File(draft, File::Mode::kWrite).write(0, Bytes(bytes.begin(), bytes.end()));
  os::move_durably(draft, attached_path(title));
}

std::string AssetFolder::attachments(TitleId title) const {
  const File file(attached_path(title), File::Mode::kRead);
  const Bytes bytes = file.read(0, file.size());
  return {bytes.begin(), bytes.end()};
}

fs::path AssetFolder::attached_path(TitleId title) const {
  return folder_ / to_hex(title).append(kAttached);
}

fs::path AssetFolder::whole_path(TitleId title) const {
  return folder_ / to_hex(title).append(kWhole);
}

fs::path AssetFolder::partial_path(TitleId title) const {
  return folder_ / to_hex(title).append(kPartial);
}

// A damaged copy keeps the name of a whole one while its disk is read-only.
fs::path AssetFolder::path_of_copy(TitleId title) const {
  std::error_code ignored;
  return !holds(title) && fs::exists(partial_path(title), ignored) ? partial_path(title)
                                                                   : whole_path(title);
}

fs::path AssetFolder::scratch_path() {
  return folder_ / fmt::format("{}{}{}", scratch_prefix_, ++scratch_files_, kScratch);
}

// The scan that follows reports whatever keeps this from working.
void AssetFolder::prepare() {
  try {
    if (!had_folder_) os::make_folders_durably(folder_);
    had_folder_ = true;
    if (owner_ && !read_label(folder_)) write_label(folder_, *owner_);
  } catch (const std::runtime_error& error) {
    spdlog::debug("cannot prepare the films' folder: {}", error.what());
  }
}

std::optional<ServerId> AssetFolder::other_owner() const {
  const std::optional<DiskLabel> label = owner_ ? read_label(folder_) : std::nullopt;
  return label && label->owner != owner_ ? std::optional(label->owner) : std::nullopt;
}

// A folder that cannot be read has none, and nor has another server's.
std::vector<fs::path> AssetFolder::files() const {
  if (other_owner()) return {};
  std::vector<fs::path> found;
  std::error_code failure;
  for (fs::directory_iterator next(folder_, failure), end; next != end; next.increment(failure)) {
    found.push_back(next->path());
  }
  return found;
}

std::string AssetFolder::lack_of_room(std::uint64_t bytes) const {
  if (const std::optional<ServerId> other = other_owner()) {
    return fmt::format(
        "{} is the folder of server:{}: give each server its own or, if that one has no more use "
        "for this disk, delete {}",
        folder_.string(), raw(*other), label_path(folder_).string());
  }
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
  if (damaged && !set_aside(title)) misnamed_.insert(title);
}

// Gives a damaged film the name of a partial one. False if the disk will not have that.
bool AssetFolder::set_aside(TitleId title) const {
  std::error_code failure;
  fs::rename(whole_path(title), partial_path(title), failure);
  return failure != std::errc::read_only_file_system && failure != std::errc::permission_denied;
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
