#include "service/sharing/server/admission.h"

#include <cmath>
#include <ranges>

#include "service/sharing/access/reservation.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

// A server's headroom also makes up what was missed in a failure, for all nodes at once.
constexpr capacity::Margins kMargins{.pool = 0.03, .headroom = 1};
// The longer viewers have been waiting, the longer the queues at their nodes, which then come round
// to each request less often. So newcomers are held back for as long again, up to this.
constexpr Duration kNewcomersHeldBack = 1s;
constexpr Duration kAsksAgainWithin = 400ms;
constexpr Duration kTimeToLand = 3s;

// In whole thousandths of a stream, so that the order of a hash map cannot change the sum.
void add(Rate& sum, Rate rate) {
  sum = from_streams(std::round(to_streams(sum + rate) * 1000) / 1000);
}

double catching_up(const FailureDomains& domains) {
  return domains.sites() > 0 ? kCatchingUpAfterASite : 0;
}

// What each of so many equal servers keeps of its `usable` streams, if all are full.
Rate even_room(Rate usable, double servers, const FailureDomains& domains) {
  const double more = catching_up(domains) * domains.most_servers();
  return (domains.most_servers() + more) * usable / (servers + more);
}

}  // namespace

Rate server_ceiling(const ServerLimits& limits) {
  capacity::Budget budget(limits.streams, kMargins);
  if (limits.servers > 1) {
    budget.keep_for_failure(
        even_room(budget.ceiling(Priority::kFailover), limits.servers, limits.domains));
  }
  return budget.ceiling(Priority::kNewcomer);
}

Admission::Admission(const ServerLimits& limits, const Schedule& schedule, Streams& transport,
                     ServerEffects& effects)
    : schedule_(schedule),
      transport_(transport),
      effects_(effects),
      budget_(limits.streams, kMargins) {
  kept_until_.fill(Time::min());
  set_limits(limits);
}

void Admission::set_limits(const ServerLimits& limits) {
  limits_ = limits;
  budget_.set_streams(limits.streams);
  lost_site_ = find_lost_site();
  for_servers_ = room_for_servers({});
  keep_room();
  review_at_ = {};
}

void Admission::node_up(AccessId node) {
  nodes_[node] = {.outlook = {.hub = node}};
  effects_.send(node, load());
}

// Its streams have come free, and the first of its viewers to land bring controls that were
// waiting.
void Admission::node_down(Time now, AccessId node) {
  const Node gone = std::move(nodes_.extract(node).mapped());
  const auto& [exposure, worth, lacks_a_server, paused, absent, hub, lost_site] = gone.outlook;
  lost_.push_back({hub, gone.alone + paused + absent, absent, now});
  keep_for_absent();
  if (exposure <= Rate{}) return;
  landing_ += exposure;
  landed_by_ = now + kTimeToLand;
  keep_room();
}

// Controls that are served from a node's buffer raise the room for that node's failure without
// asking any server. So it may grow without bound, and only so much of it is kept from the others.
// Nor do they wait for the part that other nodes, which take the same streams, are likely to hold.
void Admission::keep_room() {
  const Rate room = std::max(for_servers_, for_nodes_);
  const Rate from_controls =
      std::max(for_servers_, std::min(held_nowhere_else_, budget_.most_kept()));
  budget_.keep_for_failure(room + landing_, took_over_ ? room : room - from_controls);
}

void Admission::note(AccessId node, const Outlook& outlook) {
  const Outlook old = std::exchange(nodes_.at(node).outlook, outlook);
  if (old.absent != outlook.absent) keep_for_absent();
}

bool Admission::hears_hub(AccessId hub) const {
  return std::ranges::any_of(nodes_,
                             [hub](const auto& entry) { return entry.second.outlook.hub == hub; });
}

void Admission::keep_for_absent() {
  Rate streams;
  for (const auto& [id, node] : nodes_) streams += (1 + node.repair_share) * node.outlook.absent;
  for (const LostNode& lost : lost_) streams += hears_hub(lost.hub) ? lost.absent : lost.streams;
  budget_.keep_for_absent(streams);
}

void Admission::count_scan(Time now, AccessId id, Rate change) {
  Node& node = nodes_.at(id);
  node.scans += change;
  transport_.lease_asks(now, rider_of(id), node.repair.rate() + node.scans);
}

std::optional<Denied::Reason> Admission::objection(
    Time now, Priority priority, Rate title, Rate before,
    const std::optional<capacity::StartRate>& start) {
  const bool takes_more = budget_.reserved() > before;
  const bool outranked = std::ranges::any_of(kept_until_ | std::views::take(raw(priority)),
                                             [now](Time until) { return now < until; });
  // Even a control that only trades its stream takes the spare, from which guests build their
  // leads.
  const bool yields_to_guests = start && priority != Priority::kFailover && now < landed_by_ &&
                                budget_.free_for(Priority::kControl) < Rate{};
  // There is room for all of a failure's guests, so none needs to make way for another.
  capacity::TrunkReserve& reserve = priority == Priority::kNewcomer ? newcomers_ : controls_;
  const double scale = priority == Priority::kFailover ? 1 : reserve.scale_for(now, title);
  const bool crowds_out = scale > 1 && takes_more &&
                          budget_.free_for(priority) < (scale - 1) * (budget_.reserved() - before);
  std::optional<Denied::Reason> reason;
  const bool lacks_time =
      priority == Priority::kNewcomer && takes_more && !limits_.admits_newcomers;
  if (crowds_out || !budget_.admits(priority, before)) {
    reason = Denied::Reason::kFull;
  } else if (lacks_time) {
    reason = Denied::Reason::kNoTime;
  } else if (budget_.is_overdrawn() || yields_to_guests ||
             (start && (!budget_.can_start({scale * start->least, start->most}) ||
                        (start->most > start->least && transport_.is_short_of_spare(now)))) ||
             (outranked && (takes_more || start))) {
    reason = Denied::Reason::kBusy;
  }
  if (!reason && priority == Priority::kFailover && takes_more && landing_ > Rate{}) {
    landing_ = std::max(Rate{}, landing_ - (budget_.reserved() - before));
    keep_room();
  }
  if (reason) reserve.turned_away(now, title, budget_.ceiling(priority) / 2);
  if (reason && priority != Priority::kNewcomer) {
    kept_until_[raw(priority)] = now + kAsksAgainWithin;
    if (now >= awaited_until_) awaited_since_ = now;
    awaited_until_ = now + kAsksAgainWithin + std::min(now - awaited_since_, kNewcomersHeldBack);
  }
  return reason;
}

// A dead server's streams go to the holders of their titles that are left. This one runs about as
// many of each title as each dead one did. While a site is lost, the room is for one server more.
Rate Admission::room_for_servers(const absl::flat_hash_map<TitleId, Rate>& sending) const {
  if (limits_.servers < 2) return {};
  // Whole numbers, so that the order of a hash map cannot change the sums.
  constexpr int kParts = 840;
  const FailureDomains each_alone;
  const FailureDomains& domains = lost_site_ ? each_alone : limits_.domains;
  const auto is_lost = [this](ServerId server) { return limits_.domains.of(server) == lost_site_; };
  absl::flat_hash_map<DomainId, int> shares;
  int most = 0;
  for (const auto& [title, streams] : sending) {
    std::vector<ServerId> others = effects_.other_holders(title);
    std::erase_if(others, is_lost);
    const auto parts = static_cast<int>(kParts * to_streams(streams));
    for (const ServerId other : others) {
      const DomainId domain = domains.of(other);
      const auto left = 1 + std::ranges::count_if(others, [&](ServerId holder) {
                          return domains.of(holder) != domain;
                        });
      most = std::max(most, shares[domain] += parts / static_cast<int>(left));
    }
  }
  const auto lost = lost_site_ ? std::ssize(limits_.domains.servers_in(*lost_site_)) : 0;
  return std::max(even_room(budget_.ceiling(Priority::kFailover),
                            static_cast<double>(limits_.servers - lost), domains),
                  (1 + catching_up(domains)) * from_streams(most) / kParts);
}

bool Admission::has_its_share_of_guests() const {
  const Rate room =
      even_room(budget_.ceiling(Priority::kFailover), limits_.servers, limits_.domains);
  const double more = catching_up(limits_.domains);
  return budget_.free_for(Priority::kFailover) < more * room / (1 + more);
}

// One node's word may be only of its own path.
std::optional<DomainId> Admission::find_lost_site() const {
  absl::flat_hash_map<DomainId, std::size_t> witnesses;
  for (const auto& [id, node] : nodes_) {
    if (!node.outlook.lost_site) continue;
    const DomainId site = limits_.domains.of(*node.outlook.lost_site);
    const bool is_a_site = !limits_.domains.servers_in(site).empty();
    if (is_a_site && 2 * ++witnesses[site] > nodes_.size()) return site;
  }
  return std::nullopt;
}

// When a node dies its buffer is lost, and each of its viewers needs a stream for a while. If its
// site has servers too, those that are left take that on top of the lost servers' streams.
void Admission::size_room_for_nodes(absl::flat_hash_map<AccessId, Census>& census) {
  struct Need {
    Rate streams;
    Rate held_nowhere_else;
  };
  absl::flat_hash_map<DomainId, Need> needs;
  for (const auto& [id, node] : nodes_) {
    const auto [riding, alone] = census[id];
    const Rate more = std::max(Rate{}, node.outlook.exposure - alone);
    Need& need = needs[limits_.domains.of(id)];
    need.streams += more;
    if (riding > Rate{}) need.held_nowhere_else += more * to_streams(alone) / to_streams(riding);
  }
  for_nodes_ = held_nowhere_else_ = {};
  for (const auto& [domain, need] : needs) {
    const auto servers = lost_site_ ? 0 : std::ssize(limits_.domains.servers_in(domain));
    const auto with_servers = [&](Rate streams) {
      if (servers == 0) return streams;
      return for_servers_ +
             limits_.servers * streams / static_cast<double>(limits_.servers - servers);
    };
    for_nodes_ = std::max(for_nodes_, with_servers(need.streams));
    held_nowhere_else_ = std::max(held_nowhere_else_, with_servers(need.held_nowhere_else));
  }
}

absl::flat_hash_map<AccessId, Admission::Census> Admission::take_census(Time now) {
  absl::flat_hash_map<AccessId, Census> census;
  absl::flat_hash_map<TitleId, Rate> by_title;
  filling_ = {};
  for (const auto& [id, stream] : schedule_.all()) {
    const BlockIndex next = stream.coming(now).from;
    const AccessId first = stream.subscribers.front().node;
    bool sending = false;
    bool alone = true;
    for (const Subscriber& subscriber : stream.subscribers) {
      alone = alone && subscriber.node == first;
      if (!subscriber.blocks.contains(next)) continue;
      sending = true;
      add(census[subscriber.node].riding, stream.rate);
    }
    if (sending && stream.fills) add(filling_, stream.rate);
    if (sending && !stream.fills) add(by_title[stream.title], stream.rate);
    if (sending && alone) add(census[first].alone, stream.rate);
  }
  for_servers_ = room_for_servers(by_title);
  return census;
}

void Admission::review(Time now) {
  review_at_ = now + review_interval(budget_.reserved());
  lost_site_ = find_lost_site();
  absl::flat_hash_map<AccessId, Census> census = take_census(now);
  size_room_for_nodes(census);
  if (now >= landed_by_) landing_ = {};
  Rate paused;
  // One node's word may be only of its own path, and the others go on filling that server.
  const auto lacking = std::ranges::count_if(
      nodes_, [](const auto& entry) { return entry.second.outlook.lacks_a_server; });
  const bool has_room = budget_.free_for(Priority::kFailover) >= for_servers_ + budget_.pool();
  took_over_ = 2 * lacking > std::ssize(nodes_) || (took_over_ && !has_room);
  for (auto& [id, node] : nodes_) {
    const auto [riding, alone] = census[id];
    node.alone = alone;
    paused += node.outlook.paused;
    const Rate old = node.repair.rate();
    const Rate free = std::min(budget_.free_for(Priority::kFailover),
                               budget_.streams() - budget_.reserved() - budget_.starting());
    const Rate feeds = riding + node.scans;
    const Rate wanted = feeds > Rate{} ? node.repair_share * (feeds + kOneStream) : Rate{};
    node.repair =
        budget_.book({std::min(wanted, old + std::max(Rate{}, free - from_streams(0.001)))});
    if (node.repair.rate() != old) count_scan(now, id, {});
  }
  keep_room();
  budget_.keep_for_paused(paused);
  // The nodes of a hub that fails as one are given up a moment apart.
  std::erase_if(lost_, [&](const LostNode& lost) {
    return now >= lost.since + (hears_hub(lost.hub) ? kTimeToLand : kTimeToReboot);
  });
  keep_for_absent();
  waiting_ = now < awaited_until_;
  tell_load();
}

Rate Admission::unbooked() const {
  return std::max(Rate{}, budget_.free_for(Priority::kNewcomer) + budget_.kept_for_absent());
}

// An impairment is the failure that room was kept for, so it does not lower what counts as free.
Load Admission::load() const {
  const Rate for_newcomers = budget_.free_for(Priority::kNewcomer);
  return {.reserved = budget_.reserved() + budget_.starting(),
          .capacity = budget_.streams(),
          .for_newcomers = limits_.admits_newcomers ? std::max(Rate{}, for_newcomers) : Rate{},
          .waiting = waiting_,
          .lasting = budget_.reserved(),
          .free = for_newcomers + budget_.kept_for_failure() + limits_.impairment,
          .filling = filling_,
          .lacks_time = !limits_.admits_newcomers,
          .for_anyone = limits_.admits_newcomers ? unbooked() : Rate{},
          .for_guests = budget_.free_for(Priority::kFailover)};
}

void Admission::tell_load() {
  constexpr double kSmallChange = 0.03;
  const Load load = this->load();
  const auto bars = [](const Load& each) {
    return each.waiting || each.for_newcomers < kOneStream;
  };
  const bool news = bars(load) || bars(told_) || load.capacity != told_.capacity ||
                    abs(load.for_newcomers - told_.for_newcomers) > kSmallChange * load.capacity;
  if (news) told_ = load;
  for (auto& [id, node] : nodes_) {
    if (std::exchange(node.owed_load, false) || news) effects_.send(id, load);
  }
}

}  // namespace kvod::sharing
