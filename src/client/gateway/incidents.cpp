#include "client/gateway/incidents.h"

#include <spdlog/spdlog.h>

namespace kvod::gateway {
namespace {

struct Wording {
  const char* name;
  const char* sentence;
};

// In the order of Incident.
constexpr Wording kWordings[] = {
    {"evicted", "idle connections closed to make room"},
    {"malformed", "malformed requests"},
    {"bad_token", "requests with no current token"},
    {"throttled", "messages delayed because they came too fast"},
    {"refused", "players refused because the gateway or their subscriber has too many"},
    {"failed", "viewings ended by a fault of the gateway's own"},
};

}  // namespace

std::map<std::string, std::uint64_t> Incidents::totals() const {
  static_assert(std::size(kWordings) == kKinds);
  std::map<std::string, std::uint64_t> totals;
  for (std::size_t kind = 0; kind < kKinds; ++kind) totals[kWordings[kind].name] = counts_[kind];
  return totals;
}

void Incidents::log_news() {
  for (std::size_t kind = 0; kind < kKinds; ++kind) {
    const std::uint64_t total = counts_[kind];
    const std::uint64_t news = total - std::exchange(logged_[kind], total);
    if (news > 0) spdlog::warn("{}: {}", kWordings[kind].sentence, news);
  }
}

}  // namespace kvod::gateway
