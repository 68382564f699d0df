#include "service/server/gauges.h"

namespace kvod::server {
namespace {

// Newcomers leave this share of a server's time to controls, and to catching up after a hold-up.
constexpr double kTimeKeptFree = 0.1;
// What a server says that it is behind by when only its film is. Access nodes notice so much, and
// still find out soon if it dies.
constexpr Duration kLagOfLateFilm = 3 * capacity::Governor::kBeat;

std::size_t streams_in(Rate rate) { return static_cast<std::size_t>(to_streams(rate)); }

// The nodes of a hub share a link. A queue that several hubs see is more likely the servers' own.
bool are_of_one_hub(const std::vector<transport::Links::PeerId>& nodes,
                    const Directory& directory) {
  if (nodes.size() < 2) return !nodes.empty();
  const std::vector<AccessId> hub = directory.hub_of(AccessId{nodes.front()});
  return std::ranges::all_of(
      nodes, [&](auto node) { return std::ranges::count(hub, AccessId{node}) > 0; });
}

}  // namespace

Gauges::Gauges(const transport::Hop& hop, const Directory& directory, transport::Sender& sender,
               sharing::ServerPolicy& policy, DiskMeter& disk)
    : directory_(directory),
      sender_(sender),
      policy_(policy),
      disk_(disk),
      stream_bytes_(hop.stream_bytes()),
      budget_(hop.streams),
      link_(hop.streams, 1, 1) {}

void Gauges::set_budget(Rate streams) {
  budget_ = streams;
  sender_.set_budget(streams);
  link_.set_budget(streams);
  disk_.set_budget(to_streams(streams) * stream_bytes_);
}

void Gauges::echoed(Time now, transport::Links::PeerId node, const transport::Link::Echo& echo) {
  link_.hear_echo(now, echo.sent_at, echo.delay, delays_[node]);
}

void Gauges::note_strain(Time now, const Strain& strain) {
  const Rate reserved = policy_.load().reserved;
  processors_.note(
      now, strain,
      {.work = reserved, .viewers = streams_in(reserved), .late = governor_.is_late()});
}

void Gauges::govern(Time now, Duration lag, const transport::Links& links) {
  const sharing::Load load = policy_.load();
  const Rate lasting = load.lasting;
  // A long turn of a server that is overloaded already is no standstill, and nobody has waited.
  if (governor_.has_crowd() && lag >= to_duration(sharing::kLead) && !governor_.rations_film(now)) {
    governor_.stood_still(now, lag);
  }
  // A saturated server still has short turns, so its timers hide how far behind it is.
  governor_.review(now,
                   {.lag = lag,
                    .delay = std::max(sender_.lateness(now), links.longest_unread()),
                    .film = sender_.arrears().timeliness(now)},
                   processors_,
                   {.crowd = streams_in(load.reserved),
                    .streams = load.capacity,
                    .lasting = lasting,
                    .free = policy_.unbooked()});
  const bool crowd = governor_.has_crowd();
  // If other servers fail, this one takes its part of their streams.
  const auto servers = static_cast<double>(directory_.servers.size());
  const Rate after_a_failure =
      servers > 1 ? lasting * servers / (servers - limits_.domains.most_servers()) : lasting;
  governor_.compare(now, {.fully_booked = crowd && after_a_failure > (1 - kTimeKeptFree) *
                                                                         processors_.capacity()});
}

void Gauges::advance(Time now, Duration lag, transport::Links& links) {
  transport::LinkMeter::Use use = sender_.link_use();
  use.some_are_spared = are_of_one_hub(links.peers_with_full_intakes(), directory_);
  const transport::LinkMeter::Orders orders = link_.advance(now, use, delays_.size());
  // A finding rests on echoes from access nodes. One that has found its own link narrow explains
  // them, and goes on doing so until the finding ends.
  if (!orders.narrow) {
    narrow_end_ =
        links.count_up() == 1 && directory_.servers.size() == 1 ? End::kEither : End::kOwn;
  } else if (links.count_up() > 0 && links.count_sound_intakes() == 0) {
    narrow_end_ = End::kNodes;
  }
  disk_.advance(now);
  govern(now, lag, links);
  // Access nodes would take a server with short turns for punctual, and ask it for ever more.
  if (governor_.rations_film(now) && sender_.arrears().timeliness(now).behind) {
    links.note_lag(now, kLagOfLateFilm);
  }
  sender_.follow(orders);
  sender_.ration(governor_.rations_film(now));
  const Rate streams = std::min(
      {orders.capacity, governor_.limit().streams, from_streams(disk_.capacity() / stream_bytes_)});
  const sharing::ServerLimits limits{streams, static_cast<int>(directory_.servers.size()),
                                     std::max(Rate{}, budget_ - streams),
                                     governor_.admits_newcomers(), FailureDomains(directory_)};
  if (std::exchange(limits_, limits) != limits) policy_.set_limits(now, limits);
}

Troubles Gauges::troubles() const {
  Troubles of_link = narrow_end_ == End::kNodes ? Troubles{} : link_.troubles();
  if (narrow_end_ == End::kEither && !of_link.empty()) {
    of_link.front().sentence +=
        ". With one server and one access node, the narrow link may be the node's";
  }
  return joined({of_link, disk_.troubles(), governor_.troubles()});
}

}  // namespace kvod::server
