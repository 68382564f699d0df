#include "service/server/gauges.h"

namespace kvod::server {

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

void Gauges::advance(Time now, Duration lag, const transport::Links& links) {
  const transport::LinkMeter::Orders orders =
      link_.advance(now, sender_.link_use(), delays_.size());
  disk_.advance(now);
  // A saturated server still has short turns, so its timers hide how far behind it is.
  cpu_.note_lag(std::max({lag, sender_.lateness(now), links.longest_unread()}));
  if (cpu_.is_late()) {
    const sharing::Load load = policy_.load();
    // Servers do not hear each other. If the access nodes are late too, so are the other servers.
    cpu_.lower({load.capacity, load.for_newcomers,
                static_cast<std::size_t>(to_streams(load.reserved)),
                directory_.servers.size() > 1 && !links.most_peers_are_late()});
  }
  sender_.follow(orders);
  const Rate streams =
      std::min({orders.capacity, cpu_.capacity(), from_streams(disk_.capacity() / stream_bytes_)});
  const sharing::ServerLimits limits{streams, static_cast<int>(directory_.servers.size()),
                                     std::max(Rate{}, budget_ - streams)};
  if (std::exchange(limits_, limits) != limits) policy_.set_limits(now, limits);
}

Troubles Gauges::troubles() const {
  return joined({link_.troubles(), disk_.troubles(), cpu_.troubles()});
}

}  // namespace kvod::server
