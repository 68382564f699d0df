#include "client/settop/remote.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <vector>

#include "base/core/error.h"
#include "client/box/box.h"

namespace kvod::settop {
namespace {

using Button = Press::Button;

// Beyond any film, yet safe to turn into frames.
constexpr double kLargestAmount = 1e9;

std::optional<double> parse_number(const std::string& text) {
  double number = 0;
  if (!absl::SimpleAtod(text, &number) || !(std::abs(number) <= kLargestAmount)) return {};
  return number;
}

bool is_whole(double number) { return number == std::floor(number); }

bool is_scan_speed(double speed) {
  return is_whole(speed) && std::abs(speed) >= box::kMinScanSpeed &&
         std::abs(speed) <= box::kMaxScanSpeed;
}

Press parse_with_amount(const std::string& name, const std::string& amount) {
  const auto number = parse_number(amount);
  if (name == "scan") {
    if (number && is_scan_speed(*number)) return {Button::kScan, *number};
    throw UsageError("scan takes a speed from {} to {}, or its negative", box::kMinScanSpeed,
                     box::kMaxScanSpeed);
  }
  if (name == "skip") {
    if (number) return {Button::kSkip, *number};
    throw UsageError("skip takes seconds, such as 30 or -10");
  }
  if (name == "jump") {
    if (number && is_whole(*number)) return {Button::kJump, *number};
    throw UsageError("jump takes the number of a frame");
  }
  if (name == "unbookmark") {
    if (number && is_whole(*number)) return {Button::kUnbookmark, *number};
    throw UsageError("unbookmark takes the number of a bookmark's frame");
  }
  if (name == "goto") {
    if (const auto position = parse_clock(amount)) return {Button::kGoto, *position};
    throw UsageError("goto takes a time, such as 1:02:30");
  }
  throw UsageError(
      "the remote has: play, pause, scan SPEED, skip SECONDS, jump FRAME, goto TIME, bookmark, "
      "unbookmark FRAME, live, quit");
}

}  // namespace

Press Press::parse(std::string_view line) {
  std::vector<std::string> words =
      absl::StrSplit(std::string(line), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
  if (!words.empty() && words[0].starts_with("\xEF\xBB\xBF")) words[0].erase(0, 3);
  if (words.size() == 1) {
    if (words[0] == "play") return {Button::kPlay};
    if (words[0] == "pause") return {Button::kPause};
    if (words[0] == "bookmark") return {Button::kBookmark};
    if (words[0] == "live") return {Button::kLive};
    if (words[0] == "quit") return {Button::kQuit};
  }
  return parse_with_amount(words.empty() ? "" : words[0], words.size() == 2 ? words[1] : "");
}

std::optional<Seconds> parse_clock(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ':');
  if (parts.size() > 3) return std::nullopt;
  Seconds position = 0;
  for (const std::string& part : parts) {
    const auto number = parse_number(part);
    if (!number || std::signbit(*number)) return std::nullopt;
    position = 60 * position + *number;
  }
  return position;
}

}  // namespace kvod::settop
