#include "film/ingest/master.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <random>

#include "base/core/error.h"
#include "base/core/unicode.h"
#include "film/ingest/receipt.h"
#include "film/media/file.h"

namespace kvod::ingest {
namespace {

namespace fs = std::filesystem;

std::uint32_t fingerprint_of(TitleId id) { return raw(id) >> 32; }

// Hashes the first `piece` bytes of every `stride`.
std::uint64_t hash_of(const fs::path& path, std::uint64_t piece, std::uint64_t stride) {
  const media::File file(path, media::File::Mode::kRead);
  std::uint64_t hash = 0;
  for (std::uint64_t offset = 0, size = file.size(); offset < size; offset += stride) {
    const Bytes bytes = file.read(offset, std::min(piece, size - offset));
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
  }
  return hash;
}

// Each machine that works on a library would read all of it but for this. Size and date alone will
// not do, since episodes at a constant rate have one size, and archives give all their files one
// date.
std::string stamp_of(const fs::path& file) {
  constexpr std::uint64_t kSamples = 8;
  constexpr std::uint64_t kSampleBytes = 64 << 10;
  const std::uint64_t size = file_size(file);
  return fmt::format("{} {} {:x}", size, last_write_time(file).time_since_epoch().count(),
                     hash_of(file, kSampleBytes, std::max(kSampleBytes, size / kSamples)));
}

// A move to another disk may change the date.
std::string without_date(const std::string& stamp) {
  return stamp.substr(0, stamp.find(' ')) + stamp.substr(stamp.rfind(' ') + 1);
}

bool is_still_there(const Receipt& receipt) {
  try {
    return without_date(stamp_of(receipt.path)) == without_date(receipt.stamp);
  } catch (const std::runtime_error&) {
    return false;
  }
}

// Of a film's editions, the one on view is meant, or else the one that the operator retired.
bool is_likelier(const Title& title, const std::optional<Title>& other) {
  return !other || !title.retired || (title.withdrawn && other->retired);
}

[[noreturn]] void refuse_to_choose(const Title& one, const Title& other) {
  throw Error(R"(both "{}" and "{}" came from this path: give the --name of the one that is meant)",
              one.name, other.name);
}

}  // namespace

bool was_called(const Title& title, const std::string& name) {
  return canonical(title.name) == name ||
         std::ranges::count(title.provenance.other_names, name) > 0;
}

Master::Master(fs::path file) : file_(std::move(file)), stamp_(stamp_of(file_)) {}

// Links to one file may each have a sidecar and a title.
std::string Master::path() const { return fs::canonical(file_.parent_path()) / file_.filename(); }

std::string Master::stem() const { return canonical(file_.stem().string()); }

std::uint64_t Master::checksum_of_path() const {
  const std::string text = path();
  return XXH3_64bits(text.data(), text.size()) | 1;
}

TitleId Master::id() {
  constexpr std::uint64_t kPieceBytes = 1 << 20;
  if (id_) return *id_;
  return id_.emplace(
      TitleId{hash_of(file_, kPieceBytes, kPieceBytes) << 32 | std::random_device()() | 1});
}

bool Master::is_source_of(const Title& title) {
  return fingerprint_of(title.id) == fingerprint_of(id());
}

// 2.0.0 noted no path, a library may move, and another machine may have it mounted elsewhere.
bool Master::is_new_home_of(const Title& title, store::Catalog& catalog) const {
  if (title.provenance.path == checksum_of_path()) return false;
  const std::string first = Receipt::of(title, catalog).path;
  std::error_code gone;
  return first == path() || !fs::exists(first, gone);
}

// It may have been named after its file: by 1.0.0, or before it had a sidecar. A copy elsewhere has
// that file name too, so the path must agree if the title has always had one.
bool Master::gave_its_name_to(const Title& title, const std::string& name) const {
  const Provenance& noted = title.provenance;
  const bool may_be_its_file = noted.ingest_revision == 0 || noted.path == checksum_of_path();
  return was_called(title, name) || (may_be_its_file && was_called(title, stem()));
}

const std::vector<Title>& Master::titles_of_its_contents(store::Catalog& catalog) {
  if (!titles_) titles_ = catalog.with_upper_half(fingerprint_of(id()));
  return *titles_;
}

const KnownPaths& Master::current(const KnownPaths* shared, store::Catalog& catalog) {
  if (shared != nullptr && shared->hold_for(file_)) return *shared;
  if (!own_paths_) own_paths_.emplace(catalog);
  return *own_paths_;
}

std::optional<Title> Master::find_earlier_title(store::Catalog& catalog, const std::string& name,
                                                bool chose) {
  std::vector<Title> by_name;
  std::vector<Title> by_path;
  for (const Title& title : titles_of_its_contents(catalog)) {
    bool is_ours = chose ? was_called(title, name) : gave_its_name_to(title, name);
    if (!is_ours && !chose) {
      // Its sidecar may give another name now. A copy elsewhere may be meant as a second title, but
      // 2.0.0 kept no record of a path, or of a rename.
      const Receipt receipt = Receipt::of(title, catalog);
      is_ours = title.provenance.path == checksum_of_path() || receipt.path == path() ||
                (title.provenance.ingest_revision == 0 && receipt.stamp == stamp_);
    }
    if (is_ours) (chose || gave_its_name_to(title, name) ? by_name : by_path).push_back(title);
  }
  std::optional<Title> earlier;
  for (const Title& title : by_name.empty() ? by_path : by_name) {
    if (!chose && earlier && !earlier->retired && !title.retired) refuse_to_choose(*earlier, title);
    if (is_likelier(title, earlier)) earlier = title;
  }
  return earlier;
}

std::optional<Title> Master::find_title_from_before_a_move(store::Catalog& catalog) {
  std::optional<Title> earlier;
  const std::vector<Title>& titles = titles_of_its_contents(catalog);
  const std::vector<Receipt> receipts = Receipt::of_each(titles, catalog);
  for (std::size_t i = 0; i < titles.size(); ++i) {
    const Title& title = titles[i];
    const Receipt& receipt = receipts[i];
    // A restore from the nodes may have brought back no receipt, and those of 2.0.0 have no path.
    if (receipt.path.empty()) {
      throw Error(
          "\"{}\" was made from this master, which may have moved: give that --name if it is the "
          "same title, or a new one if it is not",
          title.name);
    }
    // A copy of the library must not put it on view again.
    const bool is_retired_namesake = title.withdrawn && was_called(title, stem());
    const bool is_ours = without_date(receipt.stamp) == without_date(stamp_) &&
                         (!is_still_there(receipt) || is_retired_namesake);
    if (is_ours && is_likelier(title, earlier)) earlier = title;
  }
  return earlier;
}

std::optional<Title> Master::find_title_from_before_a_correction(store::Catalog& catalog,
                                                                 const std::string& name,
                                                                 const KnownPaths* paths) {
  std::optional<Title> earlier;
  for (const Title& title : current(paths, catalog).titles_from(checksum_of_path(), catalog)) {
    const bool is_ours = name == stem() || was_called(title, name);
    if (is_ours && earlier && earlier->viewings_id() != title.viewings_id()) {
      refuse_to_choose(*earlier, title);
    }
    if (is_ours && is_likelier(title, earlier)) earlier = title;
  }
  return earlier;
}

std::optional<Title> Master::find_lost_namesake(store::Catalog& catalog, const std::string& name,
                                                const KnownPaths* paths) {
  const std::optional<Title> named = catalog.find(name);
  for (const Title& title : current(paths, catalog).titles_ever_called(name, catalog)) {
    if (named && named->viewings_id() == title.viewings_id()) continue;
    const Receipt receipt = Receipt::of(title, catalog);
    if (fs::path(receipt.path).filename() == file_.filename() && !is_still_there(receipt)) {
      return title;
    }
  }
  return std::nullopt;
}

}  // namespace kvod::ingest
