#include "service/sharing/access/service_groups.h"

#include "service/sharing/line_fit.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;
using StartIs = ServiceGroupLedger::StartIs;

constexpr Duration kReviewEvery = 100ms;
constexpr Duration kPromiseLasts = 200ms;        // a sound server answers well within it
constexpr Rate kRounding = from_streams(0.001);  // of a lease
constexpr double kAmpleRoom = 0.25;              // of a budget
constexpr double kWorthTelling = 0.05;           // a change in the spare
// Starts leave this share of the spare to boxes that are owed film.
constexpr double kAlwaysSpare = 0.2;
constexpr Seconds kCatchUpIn = kLead / 4;  // and enough to send them that film in this time

}  // namespace

ServiceGroups::Group& ServiceGroups::group_of(ServiceGroupId id) {
  return groups_.try_emplace(id, id, limits_, table_).first->second;
}

ServiceGroupShare ServiceGroups::share_of(const Group& group) const {
  ServiceGroupShare share = group.ledger.share(limits_.peers.size());
  share.group = group.id;
  share.absent = absences_.in_group(group.id);
  return share;
}

ServiceGroups::Group& ServiceGroups::group_of(const Viewer& viewer) {
  const ServiceGroup& spec = *viewer.box.service_group;
  Group& group = group_of(spec.id());
  if (std::exchange(group.spec, &spec) == nullptr) group.account.set_budget(spec.streams);
  return group;
}

void ServiceGroups::rebook(const Viewer& viewer, const Route& route, Time now) {
  Group& group = group_of(viewer);
  const ServiceGroupShare before = share_of(group);
  std::optional<Entry> entry;
  if (viewer.reservation) entry.emplace(viewer, route, *viewer.reservation, viewer.asks.rate());
  const bool arrives = !group.ledger.exchange(viewer.id, std::move(entry));
  const Rate rise = share_of(group).booked - before.booked;
  if (viewer.request && rise > Rate{}) group.account.end_claim();
  if (!arrives) return;
  if (viewer.box.home) group.account.take_over(*viewer.box.home, rise);
  limit_spare(group, now);
}

Rate ServiceGroups::room_to_come_back(const Viewer& viewer) {
  if (viewer.box.service_group == nullptr) return {};
  return group_of(viewer).ledger.room_to_come_back(viewer);
}

ServiceGroups::Judgement ServiceGroups::judge(const Viewer& viewer, Entry wanted, Priority priority,
                                              Time now) {
  const bool has_heard_peers = !limits_.restarted || limits_.peers.empty() ||
                               now - kTellEvery - 2 * kReviewEvery >= table_.listens_since();
  if (priority == Priority::kNewcomer && !has_heard_peers) return {Verdict::kNotYet, true};
  Group& group = group_of(viewer);
  const ServiceGroupShare before = share_of(group);
  const Absence absence = absences_.of(viewer.box.screen);
  const Rate kept = absence.group == group.id ? absence.in_group : Rate{};
  const bool was_kept_a_stream = kept + kRounding >= wanted.reservation.stream;
  std::optional<Entry> held = group.ledger.exchange(viewer.id, std::move(wanted));
  ServiceGroupShare after = share_of(group);
  after.absent -= kept;
  // A place on a crowd's stream is no place for a stream of one's own.
  const bool is_short = group.account.is_short(now);
  const bool leaves_crowd = after.in_crowds < before.in_crowds;
  const bool may_rejoin = viewer.box.hears_groups && !is_short;
  const bool had_place = held ? !leaves_crowd || may_rejoin : was_kept_a_stream || !is_short;
  group.ledger.exchange(viewer.id, std::move(held));
  if (priority == Priority::kFailover && !had_place) priority = Priority::kControl;
  using enum ServiceGroupAccount::Picture;
  Verdict verdict = group.account.judge(before, after, priority,
                                        viewer.request->still ? kStandsStill : kMoves, now);
  const bool reboots = viewer.request->priority == Priority::kFailover && !viewer.restores_film();
  if (verdict == Verdict::kFits && reboots && group.account.awaits_starts(before, after)) {
    verdict = Verdict::kNotYet;
  }
  const bool keeps_place = priority == Priority::kFailover;
  const bool loses_multicast = leaves_crowd && !viewer.box.hears_groups;
  const bool lacks_room =
      verdict == Verdict::kFull || (loses_multicast && !group.account.has_room_to_scatter(after));
  if (lacks_room && !keeps_place && viewer.request->priority == Priority::kFailover) {
    group.account.note_shortage(now);
  }
  if (group.account.has_untold_claim()) review_at_ = now;
  return {verdict, after.booked > before.booked + kRounding, keeps_place};
}

bool ServiceGroups::can_hear(const Viewer& viewer, const Route& route, Time now) {
  const auto joins = std::ranges::count_if(route, [&](const Ride& ride) {
    return std::ranges::count(viewer.route, ride.phase, &Ride::phase) == 0;
  });
  return std::ssize(route) <= most_groups_on(viewer.box.line, viewer.film->rate) &&
         joins <= transport_.free_groups(now, rider_of(viewer.id));
}

bool ServiceGroups::affords(const Viewer& viewer, const Route& route, Time now) {
  if (viewer.box.service_group == nullptr || route.size() < 2) return true;
  Group& group = group_of(viewer);
  const Reservation reservation =
      viewer.reservation.value_or(Reservation{.stream = viewer.film->rate});
  std::optional<Entry> held =
      group.ledger.exchange(viewer.id, Entry(viewer, route, reservation, viewer.asks.rate()));
  const bool takes_one = group.ledger.sole_rides(viewer.id) < 2 && can_hear(viewer, route, now);
  const bool affordable = takes_one || group.account.slack(share_of(group), Priority::kNewcomer) >=
                                           kAmpleRoom * group.spec->streams;
  group.ledger.exchange(viewer.id, std::move(held));
  return affordable;
}

Rate ServiceGroups::free_for_repair(const Viewer& viewer) {
  if (viewer.box.service_group == nullptr) return Rate::unlimited();
  const Group& group = group_of(viewer);
  return group.account.slack(share_of(group), Priority::kControl);
}

Rate ServiceGroups::for_starts(const Viewer& viewer) {
  const Group& group = group_of(viewer);
  return (1 - kAlwaysSpare) * group.account.spare(share_of(group));
}

std::optional<capacity::StartRate> ServiceGroups::fit_start(const Viewer& viewer,
                                                            capacity::StartRate rate, Time now) {
  if (viewer.box.service_group == nullptr) return rate;
  Group& group = group_of(viewer);
  group.ledger.advance(now);
  const Rate starting = group.ledger.starting();
  Rate room = for_starts(viewer) - starting - group.catching_up;
  if (room < rate.least && starting > Rate{}) return std::nullopt;
  // A failure's viewer cannot wait for a turn, which its dead node may hold.
  if (room < rate.least && !viewer.restores_film()) {
    const auto turn = group.account.ask_turn(share_of(group), viewer.film->rate, rate, now);
    if (group.account.has_untold_claim()) review_at_ = now;
    if (!turn) return std::nullopt;
    room = *turn;
  }
  rate.most = std::min(rate.most, std::max({room, rate.least, capacity::kLeastStart}));
  return rate;
}

// A picture that stands still yields to none, and nor does a control whose server has been asked.
bool ServiceGroups::peer_goes_first(const Viewer& viewer, Need need, Time now) {
  const Request& request = *viewer.request;
  return request.priority != Priority::kFailover && !(viewer.admitted && request.still) &&
         request.state != Request::State::kAsking &&
         group_of(viewer).account.peer_goes_first(need, request.turn, now);
}

void ServiceGroups::note_wait(const Viewer& viewer, Need need, Time now) {
  const Request& request = *viewer.request;
  if (request.priority == Priority::kControl) {
    group_of(viewer).account.note_wait(need, request.turn, now);
  }
}

void ServiceGroups::add_start(const Viewer& viewer, capacity::Start start, Time now) {
  if (viewer.box.service_group == nullptr) return;
  Group& group = group_of(viewer);
  group.ledger.set_start(viewer.id, StartIs::kRunning, start);
  limit_spare(group, now);
}

bool ServiceGroups::fits_shared_start(const Viewer& viewer, Rate rate, Time now) {
  Group& group = group_of(viewer);
  group.ledger.advance(now);
  const Rate room = viewer.request->priority == Priority::kFailover
                        ? group.account.spare(share_of(group))
                        : for_starts(viewer) - group.catching_up;
  return group.ledger.starting() + rate <= room;
}

void ServiceGroups::add_shared_start(const Viewer& viewer, StreamId stream, capacity::Start start,
                                     Time now) {
  Group& group = group_of(viewer);
  group.ledger.set_shared_start(stream, start);
  limit_spare(group, now);
}

void ServiceGroups::promise_start(const Viewer& viewer, capacity::StartRate rate, Time now) {
  if (viewer.box.service_group == nullptr) return;
  if (const auto fitted = fit_start(viewer, rate, now)) {
    group_of(viewer).ledger.set_start(viewer.id, StartIs::kPromised,
                                      capacity::Start{fitted->most, now + kPromiseLasts});
  }
}

void ServiceGroups::end_promise(const Viewer& viewer) {
  if (viewer.box.service_group == nullptr) return;
  group_of(viewer).ledger.set_start(viewer.id, StartIs::kPromised, std::nullopt);
}

void ServiceGroups::limit_spare(Group& group, Time now) {
  group.ledger.advance(now);
  const Rate all = group.account.spare(share_of(group));
  const Rate spare = std::max(all - group.ledger.starting(), kAlwaysSpare * all);
  if (abs(spare - group.spare) < kWorthTelling * spare) return;
  transport_.limit_spare(*group.spec, group.spare = spare);
}

void ServiceGroups::hear(const ServiceGroupReport& report, Time now) {
  for (const ServiceGroupShare& share : report.shares) {
    group_of(share.group).account.page().hear(report.node, report.life, share, now);
  }
}

std::vector<ServiceGroupReport> ServiceGroups::review(Time now) {
  review_at_ = now + kReviewEvery;
  std::vector<ServiceGroupReport> reports;
  for (auto& [id, group] : groups_) {
    group.account.page().review(now);
    if (group.spec == nullptr) continue;
    limit_spare(group, now);
    const bool starts = group.ledger.starting() > Rate{};
    const Seconds arrears = starts ? group.ledger.arrears(transport_) / kOneStream : 0;
    group.catching_up = from_streams(arrears / kCatchUpIn);
    const std::optional<ServiceGroupShare> news = group.account.take_report(share_of(group), now);
    if (!news) continue;
    if (reports.empty() || reports.back().shares.size() == ServiceGroupReport::kMostShares) {
      reports.push_back({.node = limits_.id, .life = table_.life()});
    }
    reports.back().shares.push_back(*news);
  }
  return reports;
}

Rate ServiceGroups::leased(const ServiceGroup& group) const {
  const auto found = groups_.find(group.id());
  return found == groups_.end() ? Rate{} : share_of(found->second).leased;
}

}  // namespace kvod::sharing
