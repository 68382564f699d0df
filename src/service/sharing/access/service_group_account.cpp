#include "service/sharing/access/service_group_account.h"

#include <cmath>

#include "service/sharing/access/reservation.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

// A report reaches every peer in a small part of this time.
constexpr Duration kClaimStandsAfter = 100ms;
constexpr Duration kClaimLapsesAfter = 500ms;
constexpr Duration kWaitLapsesAfter = 200ms;  // a control that still waits is tried more often
constexpr AccessId kAfterAllNodes{UINT32_MAX};
constexpr Rate kNothing = from_streams(0.001);  // leases are rounded to this

// Kept for starts, and for multicast that is catching up. A small group needs a larger share.
Rate headroom_of(Rate budget) {
  const double streams = to_streams(budget);
  return from_streams(std::max({0.5, 0.25 * std::sqrt(streams), 0.05 * streams}));
}

}  // namespace

void ServiceGroupAccount::take_over(AccessId peer, Rate streams) {
  Share* share = page_.find(peer);
  if (share == nullptr) return;
  share->leased -= std::min(share->leased, streams);
  share->booked -= std::min(share->booked, streams);
}

Rate ServiceGroupAccount::slack(const Share& own, Priority priority) const {
  Share all = own;
  for (const auto& [id, peer] : page_.reports()) {
    all.booked += peer.booked;
    all.in_crowds += peer.in_crowds;
    all.spread = std::max(all.spread, peer.spread);
  }
  const Rate for_controls = budget_ - headroom_of(budget_) - all.booked - all.spread;
  if (priority != Priority::kNewcomer) return for_controls;
  return for_controls - std::min(kMostForScattering, all.in_crowds) - silent(own) - page_.missing();
}

// A box that has left its home without a word is absent there, and a guest elsewhere.
Rate ServiceGroupAccount::silent(const Share& own) const {
  Rate streams = own.absent - own.guests;
  for (const auto& [id, peer] : page_.reports()) streams += peer.absent - peer.guests;
  return std::max(Rate{}, streams);
}

// Half of the headroom is left to multicast that is catching up.
Rate ServiceGroupAccount::unleased(const Share& own) const {
  Rate leased = own.leased;
  for (const auto& [id, peer] : page_.reports()) leased += peer.leased;
  return budget_ - headroom_of(budget_) / 2 - leased;
}

Rate ServiceGroupAccount::unused(const Share& own) const {
  Rate paused = own.paused;
  for (const auto& [id, peer] : page_.reports()) paused += peer.paused;
  return unleased(own) - headroom_of(budget_) / 2 - paused;
}

Rate ServiceGroupAccount::beside_starts(const Share& own) const {
  Rate starting = own.starting;
  for (const auto& [id, peer] : page_.reports()) starting += peer.starting;
  return starting < kNothing ? budget_ : unleased(own) - starting;
}

// Nodes divide it by the loads that they have reported, so that their parts add up. What they have
// claimed is not spare. A node whose starts must let a peer's go first leaves it most of its part.
// Each can always catch up a little, even while boxes that are moving count twice.
Rate ServiceGroupAccount::spare(const Share& own) const {
  std::uint32_t longest = told_.start_waited;
  for (const auto& [id, peer] : page_.reports()) longest = std::max(longest, peer.start_waited);
  const auto weight_of = [longest](const Share& share) {
    constexpr std::uint32_t kMostHalvings = 3;
    return (share.booked + share.in_crowds) /
           std::exp2(std::min(longest - share.start_waited, kMostHalvings));
  };
  const Rate own_weight = weight_of(told_) + kOneStream;
  Rate weights = own_weight + static_cast<double>(limits_.peers.size()) * kOneStream;
  Rate turn = turn_.streams;
  for (const auto& [id, peer] : page_.reports()) {
    weights += weight_of(peer);
    turn = std::max(turn, peer.turn);
  }
  const Rate claimed = claim_.streams + claimed_before(kAfterAllNodes);
  // Where there is room, merges and viewers take some of it before the peers are told.
  constexpr double kForUntoldLeases = 0.125;
  const Rate room = slack(own, Priority::kControl) - claimed - headroom_of(budget_);
  const Rate rationed = kForUntoldLeases * std::max(Rate{}, room);
  const Rate spare = unleased(own) - claimed - rationed - turn;
  const Rate least = headroom_of(budget_) / 4;
  const Rate part = std::max(spare, least) * (own_weight / weights);
  if (longest == 0) return part;
  // A peer's starts may have begun while its part was larger.
  Rate beside_peers = spare;
  for (const auto& [id, peer] : page_.reports()) beside_peers -= peer.starting;
  return std::min(part, std::max(beside_peers, least * (own_weight / weights)));
}

// Turns go by tickets, as in Lamport's bakery. A start has its least rate even if that is not free,
// or a small group that is full could start nobody.
std::optional<Rate> ServiceGroupAccount::ask_turn(const Share& own, Rate title,
                                                  capacity::StartRate wanted, Time now) {
  const Rate streams = std::max(wanted.least, std::min(wanted.most, unleased(own) - title));
  if (limits_.peers.empty()) return streams;
  if (turn_.ticket == 0 || now >= turn_.ends_at) {
    turn_ = {.ticket = 1, .asked_at = now, .ends_at = now + kClaimLapsesAfter};
    for (const auto& [id, peer] : page_.reports()) {
      turn_.ticket = std::max(turn_.ticket, peer.ticket + 1);
    }
  }
  turn_.streams = streams;
  const bool waits = std::ranges::any_of(page_.reports(), [this](const auto& peer) {
    const std::uint32_t ticket = peer.second.ticket;
    return ticket != 0 && std::pair(ticket, peer.first) < std::pair(turn_.ticket, limits_.id);
  });
  if (waits) turn_.ends_at = now + kClaimLapsesAfter;
  return waits || now < turn_.asked_at + kClaimStandsAfter ? std::nullopt : std::optional(streams);
}

auto ServiceGroupAccount::judge(const Share& before, const Share& after, Priority priority,
                                Picture picture, Time now) -> Verdict {
  // A failure's viewer has its place in the group already, on some peer's last report.
  if (priority == Priority::kFailover) {
    return after.leased <= std::max(budget_, before.leased) ? Verdict::kFits : Verdict::kFull;
  }
  // Viewers who are seconds apart reserve a stream each, though they share. A still picture must
  // not wait for that, so the reservations may pass the budget, and the leases are then what
  // counts.
  const bool stands_still = picture == Picture::kStandsStill;
  const bool is_overbooked =
      priority == Priority::kControl && slack(stands_still ? after : before, priority) < Rate{};
  const auto room = [&](const Share& own) {
    return is_overbooked ? unused(own) : slack(own, priority);
  };
  // A paused viewer's share leaves out its repair, so one with a reservation may use some headroom.
  if (is_overbooked && stands_still && after.booked < before.booked + kNothing &&
      unleased(after) >= Rate{}) {
    return Verdict::kFits;
  }
  const Rate left = room(after);
  const Rate needed = room(before) - left;
  if (needed < kNothing) return Verdict::kFits;
  // In a shortage, all that is freed is taken at once, and none of it comes back.
  const bool spares_the_silent = priority == Priority::kControl && is_short(now);
  if (left < (spares_the_silent ? silent(after) : Rate{})) return Verdict::kFull;
  const bool waits = awaits_starts(before, after);
  if (limits_.peers.empty()) return waits ? Verdict::kNotYet : Verdict::kFits;
  const Rate at_last_report = room(told_);
  const Rate ration =
      HubAccount::part_among(limits_.peers.size()) *
      (std::min(at_last_report, beside_starts(told_)) - claimed_before(kAfterAllNodes));
  if (at_last_report - left <= ration && !waits) return Verdict::kFits;
  const Verdict verdict = judge_last_room(needed, left, now);
  return waits ? Verdict::kNotYet : verdict;
}

bool ServiceGroupAccount::awaits_starts(const Share& before, const Share& after) const {
  return after.leased > before.leased && beside_starts(after) < Rate{};
}

bool ServiceGroupAccount::has_room_to_scatter(const Share& own) const {
  Rate in_crowds = own.in_crowds;
  for (const auto& [id, peer] : page_.reports()) in_crowds += peer.in_crowds;
  return in_crowds <= slack(own, Priority::kControl);
}

bool ServiceGroupAccount::is_short(Time now) const {
  return now < short_until_ ||
         std::ranges::any_of(
             page_.reports(), [](const auto& peer) { return peer.second.is_short; });
}

// If each node took one last request, a small group would overflow. So a node first tells its
// peers what it means to take. Of claims that cross, that of the lower id wins.
auto ServiceGroupAccount::judge_last_room(Rate needed, Rate left, Time now) -> Verdict {
  if (claim_.streams < needed - kNothing) {
    if (left >= claimed_before(kAfterAllNodes)) claim_ = {needed, now};
    return Verdict::kNotYet;
  }
  const bool stands =
      now >= claim_.made_at + kClaimStandsAfter && left >= claimed_before(limits_.id);
  return stands ? Verdict::kFits : Verdict::kNotYet;
}

Rate ServiceGroupAccount::claimed_before(AccessId node) const {
  Rate claimed;
  for (const auto& [id, peer] : page_.reports()) {
    if (id < node) claimed += peer.claimed;
  }
  return claimed;
}

std::uint32_t ServiceGroupAccount::Wait::seconds(Time now) const {
  constexpr std::int64_t kMost = 127;  // one byte of a report
  return now < lapses_at
             ? static_cast<std::uint32_t>(std::clamp<std::int64_t>((now - since) / 1s, 0, kMost))
             : 0;
}

void ServiceGroupAccount::note_wait(Need need, Time since, Time now) {
  Wait& oldest = oldest_.at(raw(need));
  if (since <= oldest.since || now >= oldest.lapses_at) oldest = {since, now + kWaitLapsesAfter};
}

bool ServiceGroupAccount::peer_goes_first(Need need, Time since, Time now) const {
  return std::ranges::any_of(page_.reports(), [&](const auto& peer) {
    const Share& share = peer.second;
    const auto waited = need == Need::kStart ? share.start_waited : share.room_waited;
    return waited > to_seconds(now - since) + 1;
  });
}

std::optional<ServiceGroupShare> ServiceGroupAccount::take_report(Share own, Time now) {
  if (now >= claim_.made_at + kClaimLapsesAfter) end_claim();
  if (now >= turn_.ends_at) turn_ = {};
  own.claimed = claim_.streams;
  own.turn = turn_.streams;
  own.ticket = turn_.ticket;
  own.is_short = now < short_until_;
  own.start_waited = oldest_[raw(Need::kStart)].seconds(now);
  own.room_waited = oldest_[raw(Need::kRoom)].seconds(now);
  own.turnout = page_.own_turnout();
  const bool is_empty = own == Share{.group = own.group, .turnout = {.came = own.turnout.came}};
  told_.group = own.group;
  if (own == told_ && (is_empty || now < told_at_ + kTellEvery)) return std::nullopt;
  told_at_ = now;
  return told_ = own;
}

}  // namespace kvod::sharing
