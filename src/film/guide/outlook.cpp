#include "film/guide/outlook.h"

#include <fmt/format.h>

#include "base/core/title.h"
#include "film/capture/cut/format.h"

namespace kvod::guide {

std::vector<std::string> warnings_about(std::span<const Channel> channels, double free_bytes,
                                        Date now) {
  constexpr Seconds kDay = 86'400;
  constexpr Seconds kLiveEditionsLast = kDay / 2;
  constexpr Seconds kUsualProgramme = 1800;
  std::vector<std::string> short_of_a_guide;
  double bytes_to_come = 0;
  double bytes_a_second = 0;
  for (const Channel& channel : channels) {
    const auto since = [now](std::int64_t ms) { return to_seconds(now - capture::date_of_ms(ms)); };
    if (since(channel.guide_until_ms()) > -kDay) short_of_a_guide.push_back(channel.name());
    const Channel::Terms& terms = channel.terms();
    const double padded = 1 + (terms.pad_before_s() + terms.pad_after_s()) / kUsualProgramme;
    const double rate = 125 * channel.stream_kbps() * Title::kUsualCopies * padded;
    const Seconds kept = terms.keep_days() * kDay;
    const Seconds age = channel.guide_from_ms() == 0 ? 0 : since(channel.guide_from_ms());
    bytes_to_come += rate * (kept - std::clamp(age, 0.0, kept) + std::min(kept, kLiveEditionsLast));
    bytes_a_second += rate;
  }
  std::vector<std::string> warnings;
  if (!short_of_a_guide.empty()) {
    warnings.push_back(
        fmt::format("the guide has less than a day left for {}: see `kvod guide load`",
                    fmt::join(short_of_a_guide, ", ")));
  }
  if (bytes_to_come > free_bytes) {
    warnings.push_back(fmt::format(
        "channels may fill the servers' disks in {:.0f} hours: they need up to {:.0f} GB more, and "
        "{:.0f} GB are free. Add disks, or keep them for fewer days",
        std::floor(free_bytes / bytes_a_second / 3600), bytes_to_come / 1e9, free_bytes / 1e9));
  }
  return warnings;
}

}  // namespace kvod::guide
