#include "service/access/intake_shares.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace kvod::access {
namespace {

// A server is told a little less than its due, and again only when that is too much or far too
// little. So the shares never add up to more than the spare, and few messages are needed.
constexpr double kTold = 0.9;
constexpr double kTooLittle = 0.7;
// Even if all of a burst is lost, the spare brings it again in a tenth of a box's lead.
constexpr Seconds kHarmless = 0.2;
// What is owed is only reckoned, and a server that is full itself takes longer.
constexpr Duration kRationLingers = std::chrono::seconds(2);

}  // namespace

void IntakeShares::set_link(Rate feeds, Rate spare) {
  feeds_ = feeds;
  spare_ = spare;
  has_news_ = true;
}

void IntakeShares::ration(Time now) { rationed_until_ = now + kRationLingers; }

void IntakeShares::expect(ServerId server, ByteCount film) {
  servers_[server].asked += film;
  has_news_ = true;
}

void IntakeShares::deal(Time now) {
  if (!std::exchange(has_news_, false)) return;
  const Seconds elapsed = to_seconds(now - std::exchange(dealt_at_, now));
  double owing = 0;
  ByteCount owed;
  Rate most;
  for (Server& server : std::views::values(servers_)) {
    const ByteCount sent = std::min(server.owed, bytes_in(elapsed, std::min(server.told, due_)));
    server.owed = std::max(ByteCount{}, server.owed - sent + std::exchange(server.asked, {}));
    owed += server.owed;
    most += server.size;
    if (server.owed > ByteCount{}) ++owing;
  }
  due_ = spare_ / std::max(1.0, owing);
  if (owed > bytes_in(kHarmless, spare_)) ration(now);
  for (auto& [id, server] : servers_) {
    const bool could_overrun =
        now < rationed_until_ && most > feeds_ + spare_ && server.size > due_;
    const Rate share = could_overrun ? share_of(server) : Rate::unlimited();
    if (std::exchange(server.told, share) != share) tell_(id, share);
  }
}

// One that owes nothing has only its streams to send, whatever share it was left with.
Rate IntakeShares::share_of(const Server& server) const {
  const bool too_much = server.owed > ByteCount{} && server.told > due_;
  return too_much || server.told < kTooLittle * due_ ? kTold * due_ : server.told;
}

}  // namespace kvod::access
