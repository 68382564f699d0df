#include "service/flash/folder/track_folder.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "base/core/error.h"
#include "base/core/random.h"
#include "base/os/entropy.h"
#include "base/os/own_file.h"
#include "base/os/replace_file.h"
#include "film/media/asset.h"

namespace kvod::flash {
namespace {

namespace fs = std::filesystem;
using media::File;

constexpr std::string_view kLabel = "label";
constexpr std::string_view kDraft = ".draft";

// Past the page cache, which would go on answering for a drive that has died.
std::string first_sector(const fs::path& path) {
  const File file(path, File::Mode::kReadUncached);
  alignas(File::kSectorBytes) std::array<std::uint8_t, File::kSectorBytes> sector{};
  const auto text = std::span(sector).first(std::min<std::size_t>(file.size(), sector.size()));
  file.read_sectors(0, text);
  return {text.begin(), text.end()};
}

// A label is three numbers. A power cut may leave it empty.
fs::path label_in(const fs::path& folder) {
  return os::own_file(folder / kLabel, [](const fs::path& path) {
    if (!fs::is_regular_file(path)) return false;
    if (fs::is_empty(path)) return true;
    std::istringstream text(first_sector(path));
    double number = 0;
    std::string more;
    return text >> number >> number >> number && !(text >> more);
  });
}

}  // namespace

wire::BlockRef TrackFolder::read(const wire::BlockName& name) {
  const TrackId id{name.title, name.track};
  const std::shared_ptr<const TrackIndex> index = index_of(id);
  if (!index) return nullptr;
  std::optional<File> file;
  try {
    return index->read_block(file.emplace(path_of(id), File::Mode::kReadUncached), name);
  } catch (const Error& error) {
    // A file that will not open says nothing of its contents. The survey finds out why.
    if (!file) return nullptr;
    const std::scoped_lock lock(mutex_);
    if (const auto found = whole_.find(id); found != whole_.end() && found->second.index == index) {
      spdlog::warn("flash: {} is given up: {}", file_name(id), error.what());
      found->second.index.reset();
    }
    return nullptr;
  }
}

Drive::Survey TrackFolder::survey() {
  std::set<TrackId> present = list();
  Drive::Survey survey{.wear = mount()};
  {
    const std::scoped_lock lock(mutex_);
    std::erase_if(whole_, [&](const auto& track) {
      const bool lost = present.erase(track.first) == 0 || !track.second.index;
      if (lost) survey.lost.push_back(track.first);
      return lost;
    });
  }
  for (const TrackId id : survey.lost) erase(id);
  for (const TrackId id : present) {
    if (unerasable_.contains(id)) continue;
    try {
      const ByteCount size = take_up(id, TrackIndex::read(path_of(id), id, edition_of(id.title)));
      survey.found.push_back({id, size});
    } catch (const std::runtime_error& error) {
      spdlog::warn("flash: {} is given up: {}", file_name(id), error.what());
      erase(id);
    }
  }
  survey.room = room();
  return survey;
}

// The label tells one drive from the next, and carries its wear.
std::optional<Drive::Wear> TrackFolder::mount() {
  const fs::path path = label_in(folder_);
  Drive::Wear wear;
  std::uint64_t label = 0;
  std::istringstream text(fs::exists(path) ? first_sector(path) : "");
  if (double written = 0, owed = 0; text >> label >> written >> owed && label != 0) {
    wear = {.written = from_stream_seconds(written), .owed = from_stream_seconds(owed)};
    wear.age = std::max(0.0, to_seconds(fs::file_time_type::clock::now() - last_write_time(path)));
  } else {
    wear = {};
    os::replace_file(path, fmt::format("{} 0 0\n", label = os::fresh_seed() | 1));
  }
  if (std::exchange(label_, label) == label) return std::nullopt;
  unerasable_.clear();
  return wear;
}

void TrackFolder::record(const Drive::Wear& wear) {
  // A drive that was put in since the last survey must not be taken for the old one.
  const fs::path path = label_in(folder_);
  if (!fs::exists(path)) return;
  os::replace_file(path, fmt::format("{} {} {}\n", label_, to_stream_seconds(wear.written),
                                     to_stream_seconds(wear.owed)));
}

// It also deletes the drafts that an earlier process left.
std::set<TrackId> TrackFolder::list() const {
  fs::create_directories(folder_);
  std::set<TrackId> tracks;
  for (const fs::path& file : fs::directory_iterator(folder_)) {
    if (const auto id = track_named(file)) tracks.insert(*id);
    const auto drafted = file.extension() == kDraft ? track_named(file.stem()) : std::nullopt;
    std::error_code read_only;
    if (drafted && !drafts_.contains(*drafted)) fs::remove(file, read_only);
  }
  return tracks;
}

// The file system may have other users, who are left a little.
ByteCount TrackFolder::room() const {
  std::error_code unknown;
  const fs::space_info space = fs::space(folder_, unknown);
  double bytes = static_cast<double>(space.available) - static_cast<double>(space.capacity) / 200;
  for (const auto& [id, draft] : drafts_) bytes += static_cast<double>(draft.bytes());
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, whole] : whole_) bytes += static_cast<double>(whole.file_bytes);
  return from_stream_seconds(std::max(0.0, bytes) / stored_bytes_per_s(stream_bytes_));
}

void TrackFolder::write(const wire::Block& block) {
  const TrackId id{block.name().title, block.name().track};
  drafts_.try_emplace(id, draft_of(id)).first->second.add(block);
}

ByteCount TrackFolder::finish(TrackId id, BlockIndex blocks) {
  const auto draft = drafts_.extract(id);
  if (!draft) throw Error("{} has not been written", file_name(id));
  return take_up(id, draft.mapped().finish(path_of(id), id, edition_of(id.title), blocks));
}

ByteCount TrackFolder::take_up(TrackId id, TrackIndex index) {
  const ByteCount size =
      from_stream_seconds(static_cast<double>(index.film_bytes()) / stream_bytes_);
  Whole whole{std::make_shared<const TrackIndex>(std::move(index)), file_size(path_of(id))};
  unerasable_.erase(id);
  const std::scoped_lock lock(mutex_);
  whole_[id] = std::move(whole);
  return size;
}

void TrackFolder::erase(TrackId id) {
  {
    const std::scoped_lock lock(mutex_);
    whole_.erase(id);
  }
  drafts_.erase(id);
  std::error_code failure;
  fs::remove(draft_of(id), failure);
  fs::remove(path_of(id), failure);
  if (failure) unerasable_.insert(id);
}

std::shared_ptr<const TrackIndex> TrackFolder::index_of(TrackId id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = whole_.find(id);
  return found == whole_.end() ? nullptr : found->second.index;
}

fs::path TrackFolder::draft_of(TrackId id) const { return path_of(id) += kDraft; }

// An ingested film's id is never used again, but a generated one's is, at any length and bit rate.
std::uint64_t TrackFolder::edition_of(TitleId id) const {
  const Title* title = generated_.find(id);
  if (title == nullptr) return 0;
  const Timeline& timeline = title->timeline;
  return Random(mix(timeline.extent.end) ^ timeline.rate_num,
                std::llround(stream_bytes_ * to_streams(title->rate)))
      .next();
}

}  // namespace kvod::flash
