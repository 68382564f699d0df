#include "service/store/household.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace kvod::store {
namespace {

using Seat = Household::Seat;
using enum Household::State;

// A box that moves has left its old node well within this.
constexpr std::chrono::seconds kLongestMove{15};
// Its last message to the old node can arrive just after its first to the new one.
constexpr std::chrono::seconds kLongestOverlap{1};
constexpr std::size_t kMostSeats = 100;

// The seats that count against the limit, and that limit.
struct Roll {
  explicit Roll(const std::vector<Seat>& seats) {
    for (const Seat& seat : seats) {
      if (seat.is_stopped()) continue;
      sessions.push_back(seat.session);
      screens.insert(seat.screen);
      allowed = seat.screens;
    }
  }
  bool has_too_many() const { return sessions.size() > std::min(allowed, screens.size()); }
  bool operator==(const Roll&) const = default;

  std::vector<SessionName> sessions;
  std::set<std::uint8_t> screens;
  std::size_t allowed = 0;
};

// Only the node that has the session can say that it is lost.
void vacate(std::vector<Seat>& seats, const SessionReport& report) {
  std::erase_if(seats, [&](const Seat& seat) {
    const bool from_its_node =
        report.presence.node && seat.is_of(report.name, report.presence.node);
    return seat.session == report.name && !seat.is_stopped() &&
           (report.is_final() || (from_its_node && report.presence.arrived >= seat.arrived));
  });
}

Seat& add_seat(std::vector<Seat>& seats, const SessionReport& report, Date now) {
  // A clock that is ahead must not make a session newer than those that follow it.
  const Seat seat{report.name, report.screen, report.screens,
                  std::min(report.presence.opened, now)};
  const auto order = [](const Seat& one) { return std::pair(one.opened, one.session.began); };
  if (seats.size() >= kMostSeats) seats.erase(seats.begin());
  return *seats.insert(std::ranges::lower_bound(seats, order(seat), {}, order), seat);
}

// A session that moves takes its seat along. A node that goes on hearing it play long afterwards
// gets a second seat for it. Null for a late report from before the move.
Seat* find_or_add_seat(std::vector<Seat>& seats, const SessionReport& report, Date now) {
  const Presence& presence = report.presence;
  const auto own = std::ranges::find_if(
      seats, [&](const Seat& seat) { return seat.is_of(report.name, presence.node); });
  if (own != seats.end()) return own->is_stopped() ? nullptr : &*own;
  const auto elsewhere = std::ranges::find_if(
      seats, [&](const Seat& seat) { return seat.session == report.name && !seat.is_stopped(); });
  if (elsewhere != seats.end()) {
    if (presence.arrived > elsewhere->arrived) return &*elsewhere;
    if (!presence.play || presence.play->until < elsewhere->arrived + kLongestMove) return nullptr;
  }
  return &add_seat(seats, report, now);
}

void renew(Seat& seat, const SessionReport& report, Date now) {
  seat.screens = report.screens;
  if (report.presence.node) seat.node = report.presence.node;
  seat.arrived = std::max(seat.arrived, report.presence.arrived);
  // So that most reports change nothing here, and cost the store no write.
  if (seat.until < now + Household::kLease / 2) seat.until = now + Household::kLease;
}

void call_the_roll(Household& household, Date date) {
  household.roll_call = Roll(household.seats).has_too_many() ? std::optional(date) : std::nullopt;
  for (Seat& seat : household.seats) {
    if (seat.state == kAnswered) seat.state = kUnproven;
  }
}

// Of two seats on one screen the newer always stays, so those keep their order.
std::vector<Seat*> by_claim_to_stay(std::vector<Seat>& seats) {
  std::vector<Seat*> order;
  for (Seat& seat : seats) {
    if (!seat.is_stopped()) order.insert(order.begin(), &seat);
  }
  const auto keeps_its_rank = [all = order](const Seat* seat) {
    return seat == all.front() || !seat->may_be_paused ||
           std::ranges::count(all, seat->screen, &Seat::screen) > 1;
  };
  std::ranges::stable_partition(order, keeps_its_rank);
  return order;
}

// The one that is stopped need not have answered: if it is dead, stopping it harms nobody.
void stop_the_surplus(std::vector<Seat>& seats) {
  const std::size_t allowed = Roll(seats).allowed;
  std::map<std::uint8_t, SessionName> playing;
  for (Seat* next : by_claim_to_stay(seats)) {
    Seat& seat = *next;
    const auto newer = playing.find(seat.screen);
    if (newer != playing.end() && newer->second == seat.session) {
      if (seat.state == kAnswered) seat.state = kDuplicate;
    } else if (newer != playing.end() || playing.size() == allowed) {
      seat.state = kDisplaced;
    } else if (seat.state == kAnswered) {
      playing[seat.screen] = seat.session;
    }
  }
}

}  // namespace

void Household::hear(const SessionReport& report, Date now) {
  expire(now);
  if (stops(report.name, report.presence.node)) return;
  const Roll before(seats);
  Seat* seat = nullptr;
  if (report.end == SessionEnd::kNotYet) {
    seat = find_or_add_seat(seats, report, now);
  } else {
    vacate(seats, report);
  }
  if (seat != nullptr) renew(*seat, report, now);

  const std::optional<Play>& play = report.presence.play;
  const bool is_fresh = seat != nullptr && play && std::chrono::abs(now - play->until) <= kFresh;
  // Dated so that the report which causes a roll call is its first answer.
  const Date call_at = is_fresh ? play->until : now;
  if (Roll(seats) != before || !roll_call) call_the_roll(*this, call_at);
  if (!roll_call || seat == nullptr || !play || seat->state == kAnswered) return;
  // Answers count together only if all were playing at one moment, and a recent one.
  if (play->since > *roll_call || std::chrono::abs(now - *roll_call) > kRollCallLasts) {
    call_the_roll(*this, call_at);
  }
  const bool has_twin = std::ranges::count(seats, report.name, &Seat::session) > 1;
  if (!is_fresh || play->until < (has_twin ? *roll_call + kLongestOverlap : *roll_call)) return;
  seat->state = kAnswered;
  seat->may_be_paused = play->may_be_a_pause;
  stop_the_surplus(seats);
  if (!Roll(seats).has_too_many()) call_the_roll(*this, now);
}

void Household::expire(Date now) {
  const auto has_lapsed = [now](const Seat& seat) { return seat.until <= now; };
  if (std::erase_if(seats, has_lapsed) > 0) call_the_roll(*this, now);
}

bool Household::close(std::uint64_t session, Date now) {
  expire(now);
  bool has_a_seat = false;
  for (Seat& seat : seats) {
    if (seat.session.number != session) continue;
    has_a_seat = true;
    if (seat.is_stopped()) continue;
    seat.state = kClosed;
    seat.until = now + kLease;
    call_the_roll(*this, now);
  }
  return has_a_seat;
}

bool Household::stops(const SessionName& session, std::optional<AccessId> node) const {
  return std::ranges::any_of(seats, [&](const Seat& seat) {
    return seat.session == session && seat.is_stopped() &&
           (seat.state != kDuplicate || seat.node == node);
  });
}

bool Household::has_closed(const SessionName& session) const {
  return std::ranges::any_of(
      seats, [&](const Seat& seat) { return seat.session == session && seat.state == kClosed; });
}

bool Household::awaits_answer(const SessionName& session, std::optional<AccessId> node) const {
  return roll_call && std::ranges::any_of(seats, [&](const Seat& seat) {
           return seat.is_of(session, node) && seat.state == kUnproven;
         });
}

Household Household::for_stop_list() const {
  if (roll_call) return *this;
  Household stopped;
  std::ranges::copy_if(seats, std::back_inserter(stopped.seats), &Seat::is_stopped);
  return stopped;
}

}  // namespace kvod::store
