#include "service/relay/uplink.h"

#include <algorithm>

namespace kvod::relay {

void Uplink::set_joined(Address group, bool joined) {
  const bool changed = joined ? groups_.insert(group).second : groups_.erase(group) != 0;
  // Changing back what was never reported leaves nothing to say.
  if (changed && unreported_.erase(group) == 0) unreported_.insert(group);
}

Detour Uplink::detour(Address group) {
  sent_since_report_ = true;
  Detour detour{relay_};
  std::ranges::copy(encode(Cargo{report_.cookie, group}, scratch_), detour.prefix.begin());
  return detour;
}

void Uplink::receive(Time now, const Receipt& receipt) {
  if (receipt.session != report_.session || receipt.sequence != report_.sequence) return;
  unanswered_ = 0;
  introduced_ = true;
  reach_ = receipt.reach;
  report_.changes.clear();
  if (!receipt.known) {
    report_ = {.cookie = receipt.cookie, .session = report_.session + 1};
    unreported_ = {groups_.begin(), groups_.end()};
  }
  advance(now);
}

void Uplink::advance(Time now) {
  if (now < deadline()) return;
  if (report_.changes.empty()) take_changes();
  report_.unanswered = unanswered_ > kPatience;
  network_.send(relay_, encode(report_, scratch_));
  reported_ = now;
  sent_since_report_ = false;
  unanswered_ = std::min(unanswered_ + 1, 1'000);
}

Time Uplink::deadline() const {
  if (reported_ == Time::min()) return Time();
  if (unanswered_ > 0) return reported_ + std::min(kRetry * (1 + unanswered_ / 4), kIdleProbe);
  if (!unreported_.empty()) return reported_;
  return reported_ + (sent_since_report_ ? kSenderProbe : kIdleProbe);
}

void Uplink::take_changes() {
  while (!unreported_.empty() && report_.changes.size() < kMaxChanges) {
    const Address group = unreported_.extract(unreported_.begin()).value();
    report_.changes.push_back({group, groups_.contains(group)});
  }
  if (!report_.changes.empty()) ++report_.sequence;
}

}  // namespace kvod::relay
