#include "service/access/echo_panel.h"

#include <set>
#include <span>

#include "protocol/transport/link/link.h"

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

constexpr int kMostOwed = 6;
constexpr int kAfterHush = transport::UsualDelay::kFewestSamples + 1;
// They are asked one at a time, so that no one train of a group can delay them all.
constexpr Duration kAskEachEvery = 400ms;
constexpr Duration kBeforeFilm = 5ms;  // goes on after a hush
constexpr int kFasterWhenAlert = 8;
constexpr int kSparedInARow = 2;

}  // namespace

void EchoPanel::recruit() {
  std::erase_if(members_,
                [&](const Member& each) { return sessions_.find(each.viewer) == nullptr; });
  for (std::size_t draws = kMembers - members_.size(); draws > 0; --draws) {
    const Session* session = sessions_.draw(random_);
    if (session == nullptr) return;
    if (std::ranges::count(members_, session->viewer, &Member::viewer) == 0) {
      members_.push_back(enlist(*session));
    }
  }
  const auto sharer = std::ranges::find_if(
      members_, [this](const Member& each) { return seats_of(each.line) > 1; });
  const Session* other = sharer != members_.end() ? sessions_.draw(random_) : nullptr;
  if (other != nullptr && members_.size() == kMembers && seats_of(shared_line_of(*other)) == 0) {
    *sharer = enlist(*other);
  }
}

EchoPanel::Member EchoPanel::enlist(const Session& session) {
  sender_.receiver(raw(session.viewer)).watch_line();
  return {session.viewer, shared_line_of(session), session.caller.claim.subscriber};
}

EchoPanel::SharedLine EchoPanel::shared_line_of(const Session& session) {
  return {session.service_group, session.service_group != nullptr ? 0 : session.caller.address.ip};
}

std::size_t EchoPanel::witnesses() const {
  if (members_.empty()) return 0;
  const SharedLine first = members_.front().line;
  if (first.first != nullptr && seats_of(first) == members_.size()) return 1;
  std::set<SubscriberId> households;
  for (const Member& member : members_) households.insert(member.household);
  return households.size() < kQuorum ? households.size() : members_.size();
}

bool EchoPanel::some_are_spared() const {
  std::set<SubscriberId> households;
  for (const Member& member : members_) {
    if (member.spared == kSparedInARow) households.insert(member.household);
  }
  return households.size() >= 2;
}

std::size_t EchoPanel::seats_of(SharedLine line) const {
  return std::ranges::count(members_, line, &Member::line);
}

// Each round of the seats takes one box of each line.
EchoPanel::Member& EchoPanel::next_in_turn() {
  while (true) {
    const std::size_t round = turn_ / members_.size();
    const std::size_t seat = turn_++ % members_.size();
    const SharedLine line = members_[seat].line;
    const std::size_t before =
        std::ranges::count(std::span(members_).first(seat), line, &Member::line);
    if (before == round % seats_of(line)) return members_[seat];
  }
}

void EchoPanel::hear(Time now, ViewerId viewer, const wire::Echo& echo) {
  const auto member = std::ranges::find(members_, viewer, &Member::viewer);
  const Time sent_at{Duration(echo.sent_ns())};
  if (member == members_.end() || member->owed == 0 || sent_at > now || sent_at < now - 1s ||
      !transport::is_sane_time(echo.arrived_ns())) {
    return;
  }
  --member->owed;
  // The difference of the two clocks is in it, and so in the usual delay too.
  const Duration delay = Time(Duration(echo.arrived_ns())) - sent_at;
  if (sent_at < all_asked_at_ || sent_at > all_asked_by_) {
    const bool is_spared = meter_.hear_echo(now, sent_at, delay, member->delay);
    member->spared = is_spared ? std::min(member->spared + 1, kSparedInARow) : 0;
    return;
  }
  member->hushed.learn(now, delay);
  const std::optional<Duration> hushed = member->hushed.excess(delay);
  if (!hushed) return;
  // On a thin link the echoes of a hush queue behind each other, and all but the first come late.
  const std::optional<Duration> usual = member->delay.excess(delay);
  if (!usual || hushed > usual || viewer == asked_first_) member->delay = member->hushed;
}

// A box whose own line is busy would be late for that reason, so it is passed over.
void EchoPanel::advance(Time now) {
  if (now < deadline()) return;
  asked_at_ = now;
  if (awaits_hush()) {
    all_asked_at_ = now;
    std::ranges::rotate(members_, members_.begin() + 1);
    asked_first_ = members_.front().viewer;
    for (Member& member : members_) {
      member.hushed = {};
      for (int each = 0; each < kAfterHush; ++each) ask(now, member);
    }
    // A lane with a thread sends its share of them a moment later.
    all_asked_by_ = boxes_.doorways().has_threads() ? now + kBeforeFilm : boxes_.departure(now);
    return;
  }
  for (std::size_t tries = 0; tries < members_.size(); ++tries) {
    Member& member = next_in_turn();
    if (sessions_.find(member.viewer) == nullptr) continue;
    if (sender_.receiver(raw(member.viewer)).is_line_idle(now)) return ask(now, member);
  }
}

void EchoPanel::ask(Time now, Member& member) {
  const Session* session = sessions_.find(member.viewer);
  if (session == nullptr) return;
  member.owed = std::min(member.owed + 1, kMostOwed);
  boxes_.send_echo(now, session->caller, session->id);
}

bool EchoPanel::awaits_hush() const { return all_asked_at_ < meter_.hushed_until() - kBeforeFilm; }

Time EchoPanel::deadline() const {
  if (members_.empty()) return kNever;
  if (awaits_hush()) return meter_.hushed_until() - kBeforeFilm;
  const Duration each = kAskEachEvery / static_cast<int>(members_.size());
  return asked_at_ + (meter_.is_alert() ? each / kFasterWhenAlert : each);
}

}  // namespace kvod::access
