#include "service/access/damage_reports.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

// Boxes leave such a node, and come back to try it only now and then.
constexpr Duration kRemembered = 1min;
constexpr Duration kTimeToCheckServers = 2s;
constexpr std::size_t kFewestHouseholds = 3;
constexpr std::size_t kOneIn = 4;  // of the node's sessions

}  // namespace

bool DamageReports::hear(Time now, SubscriberId household, std::size_t sessions) {
  if (now >= tidy_at_) {
    absl::erase_if(heard_at_, [now](const auto& each) { return now >= each.second + kRemembered; });
    tidy_at_ = now + 1s;
  }
  heard_at_[household] = now;
  if (heard_at_.size() < std::max(kFewestHouseholds, sessions / kOneIn)) return false;
  if (now >= blamed_until_) blamed_since_ = now;
  blamed_until_ = now + kRemembered;
  return true;
}

Troubles DamageReports::troubles(Time now) const {
  if (now >= blamed_until_ || now < blamed_since_ + kTimeToCheckServers) return {};
  return {{"film_damaged",
           "many boxes say that its film reaches them damaged; look at its memory, its network "
           "card and the switch behind it"}};
}

}  // namespace kvod::access
