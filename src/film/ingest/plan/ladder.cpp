#include "film/ingest/plan/ladder.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "film/ingest/plan/fit.h"

namespace kvod::ingest {
namespace {

constexpr std::uint32_t kLeastLines = 32;
constexpr std::uint32_t kLeastRenditionKbps = 100;

store::RenditionOrder parse_order(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, "p:");
  store::RenditionOrder order;
  if (parts.size() != 2 || !absl::SimpleAtoi(parts[0], &order.lines) ||
      !absl::SimpleAtoi(parts[1], &order.kbps)) {
    throw UsageError("--renditions: '{}' is not LINESp:KBPS, as in 720p:2200,360p:700", text);
  }
  if (order.lines < kLeastLines || order.lines > kMostHeight || order.lines % 2 != 0) {
    throw UsageError("--renditions {}: a rendition has an even number of lines, from {} to {}",
                     text, kLeastLines, kMostHeight);
  }
  if (order.kbps < kLeastRenditionKbps) {
    throw UsageError("--renditions {}: a rendition has at least {} kbit/s", text,
                     kLeastRenditionKbps);
  }
  return order;
}

}  // namespace

store::Ladder parse_ladder(const std::string& text) {
  if (text == "none") return {};
  const std::vector<std::string> orders = absl::StrSplit(text, ',');
  store::Ladder ladder(orders.size());
  std::ranges::transform(orders, ladder.begin(), parse_order);
  if (ladder.size() > Title::kMostRenditions) {
    throw UsageError("--renditions: a title has at most {}, not {}", Title::kMostRenditions,
                     ladder.size());
  }
  std::ranges::sort(ladder, std::greater());
  // Boxes and players both take a lower rate for a lesser picture.
  const auto odd =
      std::ranges::adjacent_find(ladder, std::less_equal(), &store::RenditionOrder::kbps);
  if (odd != ladder.end()) {
    throw UsageError("--renditions: {}p:{} must have a lower rate than {}p:{}", odd[1].lines,
                     odd[1].kbps, odd[0].lines, odd[0].kbps);
  }
  return ladder;
}

void require_within(double most_kbps, const store::Ladder& ladder) {
  if (ladder.empty() || ladder[0].kbps <= most_kbps) return;
  throw UsageError("--renditions {}p:{}: max_bitrate_kbps lets a title take only {} kbit/s",
                   ladder[0].lines, ladder[0].kbps, most_kbps);
}

}  // namespace kvod::ingest
