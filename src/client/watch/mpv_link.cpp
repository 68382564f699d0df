#include "client/watch/mpv_link.h"

#include <sys/socket.h>

#include <array>
#include <nlohmann/json.hpp>

namespace kvod::watch {
namespace {

constexpr std::string_view kQuestions = R"({"command": ["observe_property", 1, "time-pos"]}
{"command": ["observe_property", 2, "pause"]}
)";

}  // namespace

MpvLink::MpvLink() {
  std::array<int, 2> ends{};
  os::checked(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()), "link to mpv");
  ours_ = os::Descriptor(ends[0]);
  players_end_ = os::Descriptor(ends[1]);
  os::checked(::send(ours_.get(), kQuestions.data(), kQuestions.size(), 0), "ask mpv");
}

MpvLink::Picture MpvLink::read(Time /*now*/) {
  std::array<char, 4096> bytes{};
  for (ssize_t size = 0;
       (size = ::recv(ours_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT)) > 0;) {
    unread_.append(bytes.data(), size);
  }
  for (std::size_t end = 0; (end = unread_.find('\n')) != std::string::npos;
       unread_.erase(0, end + 1)) {
    nlohmann::json event = nlohmann::json::parse(unread_.substr(0, end), nullptr, false);
    if (!event.is_object()) continue;
    const nlohmann::json& value = event["data"];
    if (event["name"] == "pause") picture_.paused = value == true;
    if (event["name"] == "time-pos" && value.is_number()) {
      picture_.clock = value.get<Seconds>() - kTimestampDelay;
    }
  }
  return picture_;
}

}  // namespace kvod::watch
