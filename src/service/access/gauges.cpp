#include "service/access/gauges.h"

namespace kvod::access {
namespace {

constexpr Duration kHoldUp = std::chrono::milliseconds(10);
// A feed begins and ends by the clock, so no sum can follow them. They are counted no more often
// than keeps that under a three-hundredth of the time: at each beat, if there are under a thousand.
constexpr Duration kRestForEachFeed = std::chrono::microseconds(50);
// A guest's time is booked at its home too, so nodes that are all nearly full would admit fewer if
// they passed newcomers round.
constexpr double kOpenToPeersBelow = 2.0 / 3;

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
               capacity::Governor& governor)
    : config_(config),
      directory_(directory),
      sessions_(sessions),
      boxes_(boxes),
      sender_(sender),
      policy_(policy),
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

void Gauges::note_strain(Time now, const Strain& strain) {
  const sharing::AccessFigures figures = policy_.figures(now);
  const Seconds waited = figures.waited.at(raw(sharing::WaitCause::kBookedTime));
  processors_.note(
      now, strain,
      {.work = capacity::work_of(sessions_.size(), lasting_of(figures), figures.starting_streams),
       .viewers = sessions_.size(),
       .away = figures.away_streams,
       .late = governor_.is_late(),
       .rushed = figures.rushed,
       .holds_controls = std::exchange(waited_for_time_, waited) < waited});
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
  const sharing::AccessFigures figures = policy_.figures(now);
  governor_.review(now,
                   {.lag = lag,
                    .delay = sender_.lateness(now),
                    .held_up = lateness,
                    .film = sender_.arrears().timeliness(now)},
                   processors_,
                   {.crowd = sessions_.size(),
                    .streams = limits_.streams,
                    .lasting = lasting_of(figures),
                    .free = figures.free_in_fair_share});
  orders.padding = std::min({orders.padding, processors_.capacity(), governor_.limit().starts});
  // A start on more film gives its box time to reach a peer, and with none it is only later.
  orders.in_doubt = orders.in_doubt && !is_alone();
  // The sender keeps the link's pace, since a late node must send much in each of its few turns.
  sender_.follow(orders);
  sender_.ration(governor_.rations_film(now));
  sharing::AccessLimits limits = limits_of(config_, directory_);
  limits.streams = std::min(orders.capacity, governor_.limit().streams);
  limits.impairment = std::max(Rate{}, config_.streams - limits.streams);
  limits.processors = processors_.capacity();
  limits.starts = governor_.limit().starts;
  limits.door_shut = !sessions_.admits_newcomers(now) ||
                     !policy_.spare_time(kOpenToPeersBelow * contended_capacity()).for_newcomers;
  limits.intake = intake_.for_feeds(now);
  limits.short_of_time = governor_.is_short_of_time();
  limits.held_up = governor_.delays_film(now);
  if (std::exchange(limits_, limits) != limits) policy_.set_limits(now, limits);
}

// A node that is late loses film in its own sockets.
ByteCount Gauges::review_intake(Time now, const transport::IntakeMeter::Use& use,
                                bool most_lose_film, IntakeShares& shares,
                                transport::Links& links) {
  if (now >= count_feeds_at_) {
    flowing_ = policy_.intake(now);
    count_feeds_at_ = now + kRestForEachFeed * static_cast<int>(policy_.figures(now).feeds);
  }
  const ByteCount padding =
      intake_.advance(now, use,
                      {.shared = most_lose_film && !governor_.excuses_servers(),
                       .queue = links.shared_queue(now),
                       .feeds = flowing_,
                       .date = boxes_.date(now).time_since_epoch() % std::chrono::days(1)});
  policy_.fit_intake(now, intake_.choked_to(now));
  // A choked link may just have lost feeds, and the meter must see that at once.
  if (intake_.choked_to(now) != Rate::unlimited()) flowing_ = policy_.intake(now);
  const Rate feeds = flowing_;
  shares.set_link(feeds, intake_.spare_beside(feeds, now));
  for_repair_ = intake_.for_repair(feeds, now);
  if (intake_.was_overrun(now)) shares.ration(now);
  links.set_intake(
      {.is_full = intake_.can_drain_queue(feeds, now), .is_narrow = intake_.is_suspect()});
  return padding;
}

Troubles Gauges::troubles() const {
  return joined({link_.troubles(), intake_.troubles(), governor_.troubles()});
}

}  // namespace kvod::access
