#include "service/store/household.h"

#include <algorithm>
#include <set>

namespace kvod::store {
namespace {

using Seat = Household::Seat;

// No report is this late. A session that began so far in its future was dated by a wrong clock.
constexpr std::chrono::minutes kLatestReport{2};
// Until then it may be a rebooted box, whose dead session was dated later by a wrong clock.
constexpr std::chrono::seconds kSurelyBegun{4};
constexpr std::size_t kMostSeats = 100;

// When the next session of its own screen began, or else when the household became too many.
Date displaced_when(const std::vector<Seat>& seats, const Seat& seat, Date too_many_since) {
  const auto next = std::ranges::find_if(
      seats, [&](const Seat& other) { return &other > &seat && other.screen == seat.screen; });
  return next != seats.end() ? next->session.began : too_many_since;
}

void displace_the_surplus(std::vector<Seat>& seats, std::vector<Seat>::iterator reporter,
                          bool tentative, bool is_back, Date too_many_since) {
  std::set<std::uint8_t> playing;
  std::size_t allowed = 0;
  for (auto seat = seats.rbegin(); seat != seats.rend(); ++seat) {
    if (seat->displaced) continue;
    if (playing.empty()) allowed = seat->screens;
    const bool surplus = playing.size() == allowed || !playing.insert(seat->screen).second;
    const bool is_older = &*seat < &*reporter && (!tentative || seat->screen == reporter->screen);
    seat->displaced = surplus && (is_older || (&*seat == &*reporter && is_back && !tentative));
    if (seat->displaced) seat->displaced_at = displaced_when(seats, *seat, too_many_since);
  }
  if (seats.size() > kMostSeats) seats.erase(seats.begin());
}

}  // namespace

void Household::hear(const SessionReport& report) {
  expire(report.date());
  auto seat = std::ranges::find(seats, report.name, &Seat::session);
  if (seat != seats.end() && seat->displaced) return;
  if (seat != seats.end() && report.moves < seat->moves && !report.is_final()) return;
  if (report.end != SessionEnd::kNotYet) {
    if (seat != seats.end()) seats.erase(seat);
    return;
  }
  const bool is_back = seat == seats.end() && report.age > kSurelyBegun;
  if (seat == seats.end()) {
    // A node whose clock is days out dates a session afresh, and it must not displace itself.
    std::erase_if(seats, [&](const Seat& other) {
      return other.session.number == report.name.number && other.screen == report.screen;
    });
    const auto newer = std::ranges::find_if(seats, [&](const Seat& other) {
      const Date began = other.session.began;
      return began > report.name.began && began < report.date() + kLatestReport;
    });
    seat = seats.insert(newer, {report.name, report.screen});
  }
  // Unless a session has just begun, what has changed is the limit, or the store has come back.
  const Date newest = seats.back().session.began;
  const bool for_newcomer =
      report.screens >= seat->screens && report.date() < newest + kLatestReport;
  seat->screens = report.screens;
  seat->moves = report.moves;
  // So that most reports change nothing here, and cost the store no write.
  if (seat->until < report.date() + kLease / 2) seat->until = report.date() + kLease;
  displace_the_surplus(seats, seat, report.tentative, is_back,
                       for_newcomer ? newest : report.date());
}

void Household::expire(Date now) {
  std::erase_if(seats, [now](const Seat& seat) { return seat.until <= now; });
}

Household Household::displaced() const {
  Household some;
  std::ranges::copy_if(seats, std::back_inserter(some.seats), &Seat::displaced);
  return some;
}

}  // namespace kvod::store
