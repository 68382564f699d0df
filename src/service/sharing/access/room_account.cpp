#include "service/sharing/access/room_account.h"

namespace kvod::sharing {
namespace {

// A street falls silent all at once, and one claim serves for many of its boxes.
constexpr Duration kClaimsGatherFor = std::chrono::milliseconds(20);

std::optional<ServiceGroupId> group_id_of(const Viewer& viewer) {
  const ServiceGroup* group = viewer.box.service_group;
  return group == nullptr ? std::nullopt : std::optional(group->id());
}

}  // namespace

RoomAccount::RoomAccount(const AccessLimits& limits, Streams& transport)
    : limits_(limits),
      reservations_(limits),
      hub_(limits, table_),
      service_groups_(limits, transport, table_, absences_) {}

void RoomAccount::seat(Viewer& viewer) {
  const Seat seat = viewer.box.home ? Seat::kGuest : Seat::kAtHome;
  if (viewer.seat == seat) return;
  // One for whom no room was kept here has come from another node, or from this one's last run.
  if (viewer.seat == Seat::kNone && !absences_.end(viewer.box.screen) &&
      is_admitted(viewer.standing)) {
    table_.count_own(group_id_of(viewer),
                     [&](TurnoutCount& own) { own.count_arrival(viewer.film->rate); });
  }
  unseat(viewer);
  viewer.seat = seat;
  count_seat(viewer, 1);
}

void RoomAccount::unseat(Viewer& viewer) {
  if (viewer.seat != Seat::kNone) count_seat(viewer, -1);
  viewer.seat = Seat::kNone;
}

void RoomAccount::count_seat(const Viewer& viewer, int sign) {
  table_.count_own(group_id_of(viewer), [&](TurnoutCount& own) {
    own.count_present(viewer.film->rate, viewer.seat == Seat::kGuest, sign);
  });
}

void RoomAccount::expect_back(const Viewer& viewer, Time now) {
  // A guest whose home is up has most likely gone there, and its goodbye has been lost.
  const bool has_gone_home = viewer.box.home && table_.hub().hears(*viewer.box.home, now);
  if (viewer.seat == Seat::kNone || has_gone_home) return;
  const Film& film = *viewer.film;
  const Cost cost = viewer.plays() ? viewer.present_cost(now) : viewer.cost;
  absences_.begin(viewer.box.screen,
                  {.title = film.id,
                   .rate = film.rate,
                   .group = group_id_of(viewer),
                   .in_hub = reservations_.room_to_come_back(viewer),
                   .in_group = service_groups_.room_to_come_back(viewer),
                   .on_servers = film.needs_servers() ? cost.servers * film.rate : Rate{},
                   .until = now + kTimeToReboot});
  claim_at_ = std::min(claim_at_, now + kClaimsGatherFor);
}

void RoomAccount::advance(Time now) {
  if (absences_.end_those_due(now)) has_given_up_on_boxes_ = true;
}

AbsentClaim RoomAccount::take_claim_on_servers(Time now) {
  claim_at_ = kNever;
  AbsentClaim claim;
  if (absences_.screens() > 0) {
    // Those who are guests elsewhere have their streams again.
    const double still_away =
        1 - std::min(1.0, hub_.away_from(limits_.id, {}) / absences_.in_hub());
    for (const auto& [title, streams] : absences_.on_servers()) {
      claim.by_title.emplace_back(title, still_away * streams.value());
    }
  }
  // Each node that knows of a loss claims an equal part. One that has just restarted does not know.
  const PeerTable::HubPage& page = table_.hub();
  const auto others = std::ranges::count_if(page.reports(), [&](const auto& entry) {
    const bool is_new = page.has_forgotten_viewers(entry.first);
    return now - kOverdueAfter < page.heard_at(entry.first) && !is_new;
  });
  claim.for_lost_peers = page.missing_on_servers() / static_cast<double>(others + 1);
  return claim;
}

}  // namespace kvod::sharing
