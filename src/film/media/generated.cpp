#include "film/media/generated.h"

#include <algorithm>
#include <cmath>

#include "base/core/error.h"
#include "base/core/random.h"
#include "film/media/frames.h"
#include "film/media/pattern.h"
#include "film/media/seal.h"

namespace kvod::media {
namespace {

constexpr int kFramesPerBlock = 12;
constexpr std::size_t kKeyFrameShares = 5;
constexpr std::size_t kShares = kKeyFrameShares + kFramesPerBlock - 1;
constexpr std::size_t kLeastFrameBytes = 8;    // enough to tell it from every other frame
constexpr std::size_t kPieceBytes = 16 << 10;  // is still in the nearest cache when it is sealed
constexpr int kMostTitles = 1'000'000;
constexpr int kMostFps = 1000;
constexpr Seconds kLongest = 7 * 24 * 3600;

// The payload of the play track up to a block. Rounding here, not for each block, keeps it exact.
std::size_t bytes_before(const CatalogSpec& spec, Rate rate, std::int64_t block) {
  const std::int64_t per_second = std::llround(bytes_per_s(spec.bitrate_kbps) * to_streams(rate));
  return block * kFramesPerBlock * per_second / spec.fps;
}

// Blocks grow until the film is ahead of its rate by all that it may borrow, and later shrink until
// that is repaid. No film that fits the rate leaves less slack.
constexpr double kBusyBlock = 1.45;
constexpr double kQuietBlock = 0.4;
std::size_t borrowed_before(const CatalogSpec& spec, const Title& title, std::int64_t block) {
  if (spec.borrow == 0) return 0;
  constexpr std::uint64_t kRepaidBy = 18;
  constexpr std::uint64_t kPeriod = 23;
  const auto place = static_cast<double>((raw(title.id) % kPeriod + block) % kPeriod);
  const double blocks = std::min((kBusyBlock - 1) * place, (1 - kQuietBlock) * (kRepaidBy - place));
  const Seconds ahead = std::clamp(blocks * title.timeline.block_length(), 0.0, spec.borrow);
  return std::llround(ahead * bytes_per_s(spec.bitrate_kbps) * to_streams(title.rate));
}

// Leases count in thousandths of a stream, so a title of any other rate would not be paid for.
Rate rate_of_rank(const CatalogSpec& spec, std::size_t rank) {
  if (spec.rates.empty()) return kOneStream;
  return from_streams(std::round(spec.rates[(rank - 1) % spec.rates.size()] * 1000) / 1000);
}

void validate(const CatalogSpec& spec) {
  if (spec.titles < 0 || spec.titles > kMostTitles) {
    throw UsageError("catalog.titles must be from 0 to {}", kMostTitles);
  }
  if (spec.fps < 1 || spec.fps > kMostFps) {
    throw UsageError("catalog.fps must be from 1 to {}", kMostFps);
  }
  const bool in_range = spec.shortest > 0 && spec.longest <= kLongest;
  if (!in_range || spec.shortest > spec.longest) {
    throw UsageError("catalog.length_s must be a rising range above 0 and up to {}", kLongest);
  }
  const double least = Frames::table_bytes(kFramesPerBlock) + kShares * kLeastFrameBytes;
  for (std::size_t rank = 1; rank <= std::max<std::size_t>(1, spec.rates.size()); ++rank) {
    const auto bytes = static_cast<double>(bytes_before(spec, rate_of_rank(spec, rank), 1));
    const double smallest = spec.borrow > 0 ? kQuietBlock * bytes - 2 : bytes;
    const double largest = spec.borrow > 0 ? kBusyBlock * bytes + 2 : bytes;
    if (spec.bitrate_kbps >= 1 && smallest >= least && largest < kMaxPlaintextBytes) continue;
    throw UsageError("catalog.bitrate_kbps{} must make {} frames from {} to {} bytes",
                     spec.rates.empty() ? "" : " times each of catalog.rates", kFramesPerBlock,
                     least, kMaxPlaintextBytes);
  }
}

Title make_title(const CatalogSpec& spec, int rank) {
  Random random(spec.seed, rank);
  Title title{.id = TitleId{random.next() | 1}, .name = fmt::format("film-{}", rank)};
  title.timeline.frames_per_block = kFramesPerBlock;
  title.timeline.rate_num = spec.fps;
  title.timeline.extent.end =
      std::max<FrameIndex>(1, std::llround(random.between(spec.shortest, spec.longest) * spec.fps));
  for (std::uint8_t& byte : title.key) byte = random.next();
  title.film_id = title.name;
  title.rate = rate_of_rank(spec, rank);
  if (rank <= std::ssize(spec.copies)) title.copies = spec.copies[rank - 1];
  if (spec.live_since.contains(rank)) title.timeline.extent.live_since = spec.live_since.at(rank);
  return title;
}

}  // namespace

GeneratedCatalog::GeneratedCatalog(const CatalogSpec& spec) : spec_(spec) {
  validate(spec);
  titles_.reserve(spec.titles);
  for (int rank = 1; rank <= spec.titles; ++rank) {
    titles_.push_back(make_title(spec, rank));
    ranks_[titles_.back().id] = titles_.size() - 1;
  }
}

const Title* GeneratedCatalog::find(TitleId id) const {
  const auto found = ranks_.find(id);
  return found == ranks_.end() ? nullptr : &titles_[found->second];
}

wire::BlockRef GeneratedCatalog::make_block(wire::BlockName name) const {
  const Title* title = find(name.title);
  return title != nullptr ? make_block(name, sealing_of(*title)) : nullptr;
}

wire::BlockRef GeneratedCatalog::make_block(wire::BlockName name, Sealing sealing) const {
  const Title* title = find(name.title);
  if (title == nullptr || name.index < 0 || name.index >= title->timeline.blocks()) return nullptr;
  const FrameIndex first = title->timeline.first_frame(name.index);
  const FrameIndex count = std::min<FrameIndex>(
      name.track == wire::Track::kScan ? 1 : kFramesPerBlock, title->timeline.extent.end - first);

  std::array<std::size_t, kFramesPerBlock> sizes{};
  for (FrameIndex i = 0; i < count; ++i) sizes[i] = frame_bytes(*title, first + i);
  const auto frames = std::span(sizes).first(count);
  // A name only ever has these contents, and every server must make the same bytes of them.
  const auto salt = sealing == Sealing::kSalted ? std::optional(Salt{}) : std::nullopt;
  Sealer sealer(title->key, name, Frames::plaintext_bytes(frames), salt);
  alignas(Pattern::kLineBytes) std::array<std::uint8_t, kPieceBytes> piece;
  Frames::lay_out(frames, piece);
  sealer.add(std::span(piece).first(Frames::table_bytes(count)));
  for (FrameIndex i = 0; i < count; ++i) {
    Pattern pattern(name.title, first + i);
    for (std::size_t at = 0; at < sizes[i]; at += piece.size()) {
      const std::span part = std::span(piece).first(std::min(piece.size(), sizes[i] - at));
      pattern.fill_next(part);
      sealer.add(part);
    }
  }
  return std::move(sealer).finish();
}

bool GeneratedCatalog::verify_frame(TitleId title, FrameIndex frame, ByteView bytes) const {
  const Title* found = find(title);
  return found != nullptr && frame >= 0 && frame < found->timeline.extent.end &&
         bytes.size() == frame_bytes(*found, frame) && Pattern(title, frame).matches(bytes);
}

std::size_t GeneratedCatalog::frame_bytes(const Title& title, FrameIndex frame) const {
  const std::int64_t block = frame / kFramesPerBlock;
  const auto before = [&](std::int64_t index) {
    return bytes_before(spec_, title.rate, index) + borrowed_before(spec_, title, index);
  };
  const std::size_t bytes =
      before(block + 1) - before(block) - Frames::table_bytes(kFramesPerBlock);
  const std::size_t share = bytes / kShares;
  const std::size_t place = frame % kFramesPerBlock;
  if (place == 0) return kKeyFrameShares * share;
  return place == kFramesPerBlock - 1 ? share + bytes % kShares : share;
}

}  // namespace kvod::media
