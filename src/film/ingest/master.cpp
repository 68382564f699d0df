#include "film/ingest/master.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <random>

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

}  // namespace

Master::Master(fs::path file) : file_(std::move(file)), stamp_(stamp_of(file_)) {}

// Links to one file may each have a sidecar and a title.
std::string Master::path() const { return fs::canonical(file_.parent_path()) / file_.filename(); }

TitleId Master::id() {
  constexpr std::uint64_t kPieceBytes = 1 << 20;
  if (id_) return *id_;
  return id_.emplace(
      TitleId{hash_of(file_, kPieceBytes, kPieceBytes) << 32 | std::random_device()() | 1});
}

bool Master::is_source_of(const Title& title) {
  return fingerprint_of(title.id) == fingerprint_of(id());
}

std::optional<Title> Master::find_earlier_title(store::Catalog& catalog, const std::string& name,
                                                bool chose) {
  const auto was_called = [](const Title& title, const std::string& wanted) {
    return canonical(title.name) == wanted ||
           std::ranges::count(title.provenance.other_names, wanted) > 0;
  };
  std::optional<Title> earlier;
  for (const Title& title : catalog.with_upper_half(fingerprint_of(id()))) {
    // It may have been named after its file: by 1.0.0, or before it had a sidecar.
    bool is_ours =
        was_called(title, name) || (!chose && was_called(title, canonical(file_.stem().string())));
    if (!is_ours && !chose) {
      // Its sidecar may give another name now. A copy elsewhere may be meant as a second title, but
      // 2.0.0 kept no record of a path, or of a rename.
      const Receipt receipt = Receipt::of(title, catalog);
      is_ours = receipt.keys.empty() ? receipt.stamp == stamp_ : receipt.path == path();
    }
    if (is_ours && (!earlier || !title.retired)) earlier = title;
  }
  return earlier;
}

}  // namespace kvod::ingest
