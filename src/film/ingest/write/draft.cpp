#include "film/ingest/write/draft.h"

#include <deque>
#include <future>

namespace kvod::ingest {
namespace {

constexpr std::size_t kBlocksAtOnce = 4;

struct Blocks {
  Bytes play;
  Bytes scan;
};

Blocks with_scan_within(double most_bytes, Blocks blocks, const Recipe& recipe) {
  if (static_cast<double>(blocks.scan.size()) <= most_bytes) return blocks;
  const std::vector<media::ts::Frame> frames = media::ts::unwrap_block(blocks.play);
  if (frames.empty()) throw DoesNotFit("a block of its asset lacks pictures");
  Bytes smaller = shrunken_scan_block(frames[0], recipe, most_bytes);
  if (smaller.size() < blocks.scan.size()) blocks.scan = std::move(smaller);
  return blocks;
}

}  // namespace

Draft::Draft(const Recipe& recipe)
    : recipe_(recipe), file_(scratch_.path(), media::File::Mode::kWrite) {}

void Draft::add(ByteView play, ByteView scan) {
  file_.write(bytes_, play);
  file_.write(bytes_ + play.size(), scan);
  bytes_ += play.size() + scan.size();
  play_bytes_.push_back(play.size());
  scan_bytes_.push_back(scan.size());
}

std::uint32_t Draft::finish(const Packer::Sink& sink,
                            const std::function<void(double)>& progress) const {
  const std::uint32_t play_kbps = least_kbps(recipe_.timeline, play_bytes_);
  const double most_scan_bytes = RateCheck(recipe_.timeline, play_kbps).most_scan_bytes();
  std::uint64_t offset = 0;
  const auto read = [&](std::size_t bytes) {
    return file_.read(std::exchange(offset, offset + bytes), bytes);
  };
  std::size_t largest_scan = 0;
  std::deque<std::future<Blocks>> work;
  for (std::size_t next = 0; next < play_bytes_.size() || !work.empty(); work.pop_front()) {
    for (; next < play_bytes_.size() && work.size() < kBlocksAtOnce; ++next) {
      work.push_back(std::async(std::launch::async, with_scan_within, most_scan_bytes,
                                Blocks{read(play_bytes_[next]), read(scan_bytes_[next])},
                                std::cref(recipe_)));
    }
    const Blocks blocks = work.front().get();
    largest_scan = std::max(largest_scan, blocks.scan.size());
    sink(blocks.play, blocks.scan);
    progress(static_cast<double>(next) / static_cast<double>(play_bytes_.size()));
  }
  const double scan_kbps = static_cast<double>(largest_scan) / kLargestScanPicture / bytes_per_s(1);
  return std::max(play_kbps, static_cast<std::uint32_t>(std::ceil(scan_kbps)));
}

}  // namespace kvod::ingest
