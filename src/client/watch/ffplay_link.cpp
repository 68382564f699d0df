#include "client/watch/ffplay_link.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cmath>

#include "base/os/log.h"

namespace kvod::watch {
namespace {

constexpr Duration kSilenceOfAPause = std::chrono::milliseconds(300);

}  // namespace

FfplayLink::FfplayLink() : pipe_(os::make_pipe()) {
  os::checked(::fcntl(pipe_.read_end.get(), F_SETFL, O_NONBLOCK), "link to ffplay");
}

FfplayLink::Picture FfplayLink::read(Time now) {
  std::array<char, 4096> bytes{};
  for (ssize_t size = 0; (size = ::read(pipe_.read_end.get(), bytes.data(), bytes.size())) > 0;) {
    unread_.append(bytes.data(), size);
  }
  for (std::size_t end = 0; (end = unread_.find_first_of("\r\n")) != std::string::npos;
       unread_.erase(0, end + 1)) {
    hear(now, std::string(absl::StripAsciiWhitespace(unread_.substr(0, end))));
  }
  picture_.paused = now - kSilenceOfAPause > heard_at_;
  return picture_;
}

// Such as "  12.34 A-V:  0.001 fd=   0 aq=   12KB ...". The clock is "nan" until a picture is
// shown.
void FfplayLink::hear(Time now, const std::string& line) {
  if (line.find(" fd=") == std::string::npos) {
    if (!line.empty()) os::log(fmt::format("{}\n", line));
    return;
  }
  heard_at_ = now;
  Seconds clock = 0;
  if (absl::SimpleAtod(line.substr(0, line.find(' ')), &clock) && std::isfinite(clock)) {
    picture_.clock = clock - kTimestampDelay;
  }
}

}  // namespace kvod::watch
