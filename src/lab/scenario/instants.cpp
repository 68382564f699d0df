#include "lab/scenario/instants.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <limits>

namespace kvod::lab {
namespace {

std::optional<Seconds> read_as(const char* format, const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime(format, text, &time, nullptr)) return std::nullopt;
  return absl::ToDoubleSeconds(time - absl::UnixEpoch());
}

}  // namespace

std::optional<Seconds> read_clock(const std::string& text) {
  for (const char* format : {"%H:%M:%E*S", "%H:%M:%E*S %Ez", "%H:%M", "%H:%M %Ez", "%I:%M:%E*S %p",
                             "%I:%M %p", "%H:%M:%E*S UTC"}) {
    if (const std::optional<Seconds> time = read_as(format, text)) return time;
  }
  return std::nullopt;
}

bool Instants::add(double number) {
  times_.push_back(number);
  return days_.empty();
}

bool Instants::add(const std::string& text) {
  const std::size_t colon = text.find(':');
  const std::size_t gap = colon == std::string::npos ? colon : text.find_last_of(" T", colon);
  if (gap == std::string::npos || days_.size() != times_.size()) return false;
  const Readings* day = read_date(text.substr(0, gap));
  const std::optional<Seconds> time = read_clock(text.substr(gap + 1));
  if (day == nullptr || !time) return false;
  days_.push_back(day);
  times_.push_back(*time);
  return true;
}

const Instants::Readings* Instants::read_date(const std::string& text) {
  const auto [date, is_new] = dates_.try_emplace(text);
  if (!is_new) return &date->second;
  const std::string words =
      absl::StrJoin(absl::StrSplit(text, absl::ByAnyChar("-/., "), absl::SkipEmpty()), " ");
  for (std::size_t order = 0; order < kOrders.size(); ++order) {
    const std::optional<Seconds> day = read_as(kOrders[order], words);
    ruled_out_[order] = ruled_out_[order] || !day;
    date->second[order] = day.value_or(0);
  }
  return std::ranges::count(ruled_out_, false) > 0 ? &date->second : nullptr;
}

std::vector<Seconds> Instants::in_seconds() const {
  std::vector<Seconds> seconds = times_;
  if (seconds.empty()) return seconds;
  if (days_.empty()) {
    // A date that has lost its format is the days since 1900, which in this century are these.
    const auto [least, most] = std::ranges::minmax(seconds);
    if (least < 36'526 || most > 73'051 || most - least > 7) return seconds;
    for (Seconds& each : seconds) each = std::round((each - least) * 86'400);
    return seconds;
  }
  std::pair<Seconds, std::size_t> closest{std::numeric_limits<Seconds>::infinity(), 0};
  for (std::size_t order = 0; order < kOrders.size(); ++order) {
    if (ruled_out_[order]) continue;
    const auto day = [order](const auto& date) { return date.second[order]; };
    const auto [first, last] = std::ranges::minmax_element(dates_, {}, day);
    closest = std::min(closest, {day(*last) - day(*first), order});
  }
  for (std::size_t index = 0; index < seconds.size(); ++index) {
    seconds[index] += (*days_[index])[closest.second];
  }
  return seconds;
}

}  // namespace kvod::lab
