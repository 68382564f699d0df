#include "service/access/echo_panel.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMembers = 16;
constexpr int kMostOwed = 4;
// They are asked one at a time, so that no one train of a group can delay them all.
constexpr Duration kAskEachEvery = 400ms;
constexpr int kFasterWhenAlert = 8;

}  // namespace

// One who joined while the link was full would take that delay for the usual one.
void EchoPanel::recruit() {
  std::erase_if(members_,
                [&](const Member& each) { return sessions_.find(each.viewer) == nullptr; });
  if (members_.size() >= (meter_.is_alert() ? kQuorum : kMembers)) return;
  for (std::size_t draws = kMembers - members_.size(); draws > 0; --draws) {
    const Session* session = sessions_.draw(random_);
    if (session == nullptr) return;
    if (std::ranges::count(members_, session->viewer, &Member::viewer) == 0) {
      members_.push_back({session->viewer});
    }
  }
}

void EchoPanel::hear(Time now, ViewerId viewer, const wire::Echo& echo) {
  const auto member = std::ranges::find(members_, viewer, &Member::viewer);
  const Time sent_at{Duration(echo.sent_ns())};
  if (member == members_.end() || member->owed == 0 || sent_at > now || sent_at < now - 1s) return;
  --member->owed;
  meter_.hear_echo(sent_at, member->delay.excess(now, now - sent_at));
}

// A box whose own line is busy would be late for that reason, so it is passed over.
void EchoPanel::advance(Time now) {
  if (now < deadline()) return;
  asked_at_ = now;
  for (std::size_t tries = 0; tries < members_.size(); ++tries) {
    Member& member = members_[turn_++ % members_.size()];
    const Session* session = sessions_.find(member.viewer);
    if (session == nullptr || !sender_.receiver(raw(member.viewer)).line.is_idle(now)) continue;
    member.owed = std::min(member.owed + 1, kMostOwed);
    wire::ToBox message;
    message.mutable_echo()->set_session(session->id);
    message.mutable_echo()->set_sent_ns(now.time_since_epoch().count());
    return boxes_.send(session->caller, message);
  }
}

Time EchoPanel::deadline() const {
  if (members_.empty()) return kNever;
  const Duration each = kAskEachEvery / static_cast<int>(members_.size());
  return asked_at_ + (meter_.is_alert() ? each / kFasterWhenAlert : each);
}

}  // namespace kvod::access
