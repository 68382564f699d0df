#include "service/access/gauges.h"

namespace kvod::access {
namespace {

// What a late node may lease beyond what it has, for each viewer. Alone, it must start its starved
// boxes before they starve again. In a hub they flee, and each flight is a start at a peer.
constexpr Rate kMoreStreamsAlone = from_streams(0.05);
constexpr Rate kStartsAlone = from_streams(0.15);
constexpr Rate kStartsInAHub = from_streams(0.03);
constexpr Duration kHoldUp = std::chrono::milliseconds(10);

Rate lasting_of(const sharing::AccessFigures& figures) {
  return figures.reserved_streams - figures.starting_streams;
}

}  // namespace

sharing::AccessLimits limits_of(const Config& config, const Directory& directory) {
  std::vector<AccessId> peers = directory.hub_of(config.id);
  std::erase(peers, config.id);
  return {.streams = config.streams,
          .synch_buffer = config.synch_buffer,
          .access_nodes = std::max(1, static_cast<int>(directory.access_nodes.size())),
          .servers = static_cast<int>(directory.servers.size()),
          .id = config.id,
          .peers = std::move(peers),
          .restarted = config.restarted,
          .domains = FailureDomains(directory)};
}

Gauges::Gauges(const Config& config, const Directory& directory, const Sessions& sessions,
               Boxes& boxes, transport::Sender& sender, sharing::AccessPolicy& policy,
               transport::CpuMeter& cpu, capacity::Governor& governor)
    : config_(config),
      directory_(directory),
      sessions_(sessions),
      sender_(sender),
      policy_(policy),
      cpu_(cpu),
      governor_(governor),
      link_(config.streams, EchoPanel::kQuorum, EchoPanel::kMembers),
      intake_(config.streams),
      panel_(sessions.table(), sender, boxes, link_, config.seed),
      limits_(limits_of(config, directory)) {}

void Gauges::set_budget(Rate streams) {
  config_.streams = streams;
  sender_.set_budget(streams);
  link_.set_budget(streams);
  intake_.set_budget(streams);
}

void Gauges::note_strain(Time now, double strain) {
  const sharing::AccessFigures figures = policy_.figures(now);
  processors_.note(
      now, strain,
      {.work = capacity::work_of(sessions_.size(), lasting_of(figures), figures.starting_streams),
       .viewers = sessions_.size(),
       .away = figures.away_streams,
       .late = cpu_.is_late(),
       .rushed = figures.rushed});
}

capacity::Allowance allowance_when_spent(Rate lasting, std::size_t sessions, std::size_t peers) {
  const auto viewers = static_cast<double>(sessions);
  return {.reserved = lasting + (peers == 0 ? kMoreStreamsAlone * viewers : Rate{}),
          .with_starts = lasting + (peers == 0 ? kStartsAlone : kStartsInAHub) * viewers};
}

capacity::Allowance Gauges::allowance(Time now) const {
  if (!governor_.holds_starts()) return {};
  return allowance_when_spent(lasting_of(policy_.figures(now)), sessions_.size(),
                              limits_.peers.size());
}

void Gauges::recall_findings(Time now) {
  const Findings earlier = std::exchange(config_.findings, {});
  if (earlier.link_streams) link_.recall(now, *earlier.link_streams);
  if (earlier.processors) processors_.recall(now, *earlier.processors);
}

Findings Gauges::findings() const {
  if (config_.findings != Findings{}) return config_.findings;
  return {link_.finding(), processors_.finding()};
}

void Gauges::review(Time now, Duration lag, Duration lateness) {
  recall_findings(now);
  panel_.recruit();
  if (lag > kHoldUp) intake_.note_hold_up(now);
  transport::LinkMeter::Use use = sender_.link_use();
  use.some_are_spared = panel_.some_are_spared();
  use.viewers_wait = link_.finding() && policy_.figures(now).waiting_controls > 0;
  transport::LinkMeter::Orders orders = link_.advance(now, use, panel_.witnesses());
  cpu_.note_lag(std::max(lag, sender_.lateness(now)));
  if (cpu_.is_late()) {
    cpu_.lower({limits_.streams, policy_.figures(now).free_in_fair_share, sessions_.size(),
                policy_.peers_have_time(now), processors_.is_spent()});
  }
  governor_.review(now, {.lag = lag,
                         .held_up = lateness,
                         .crowd = sessions_.size() >= transport::CpuMeter::kCrowd,
                         .late = cpu_.is_late(),
                         .limited = cpu_.is_limited(),
                         .strained = processors_.is_strained(),
                         .spent = processors_.is_spent(),
                         .misses_pictures = sender_.arrears().misses_pictures(now),
                         .loses_ground = sender_.arrears().grow(now),
                         .sends_on_time = sender_.arrears().are_slight(now)});
  if (governor_.sheds_streams(now)) {
    cpu_.shed(lasting_of(policy_.figures(now)), capacity::Governor::length_of_beat(lag));
  }
  if (governor_.takes_streams_back()) cpu_.take_back();
  const capacity::Allowance allowance = this->allowance(now);
  orders.padding = std::min({orders.padding, processors_.capacity(), allowance.with_starts});
  // A start on more film gives its box time to reach a peer, and with none it is only later.
  orders.in_doubt = orders.in_doubt && !is_alone();
  // The sender keeps the link's pace, since a late node must send much in each of its few turns.
  sender_.follow(orders);
  sender_.ration(governor_.rations_film(now));
  sharing::AccessLimits limits = limits_of(config_, directory_);
  limits.streams = std::min(orders.capacity, cpu_.capacity());
  limits.impairment = std::max(Rate{}, config_.streams - limits.streams);
  limits.processors = processors_.capacity();
  limits.allowance = allowance;
  limits.intake = intake_.for_feeds(now);
  limits.short_of_time = governor_.is_short_of_time();
  limits.held_up = governor_.delays_film(now);
  if (std::exchange(limits_, limits) != limits) policy_.set_limits(now, limits);
}

// A node that is late loses film in its own sockets.
void Gauges::review_intake(Time now, const transport::IntakeMeter::Use& use, bool most_lose_film,
                           IntakeShares& shares, transport::Links& links) {
  intake_.advance(now, use, most_lose_film && !governor_.excuses_servers(),
                  links.shared_queue(now));
  const Rate feeds = policy_.intake(now);
  shares.set_link(feeds, intake_.spare_beside(feeds, now));
  if (intake_.was_overrun(now)) shares.ration(now);
  links.set_intake(
      {.is_full = intake_.can_drain_queue(feeds, now), .is_narrow = intake_.is_suspect()});
}

Troubles Gauges::troubles() const {
  return joined({link_.troubles(), intake_.troubles(), cpu_.troubles()});
}

}  // namespace kvod::access
