#include "service/access/upstream.h"

#include <cmath>

#include "protocol/transport/link/messages.h"

namespace kvod::access {
namespace {

// Policy compares phases, so they must not wobble with each estimate of a server's clock.
// Two clocks that differ by 100 parts in a million take five minutes to drift so far.
constexpr Seconds kDriftTolerance = 0.03;

constexpr Duration kReviewEvery = std::chrono::milliseconds(1500);  // five link timeouts

}  // namespace

void Upstream::send(ServerId id, const sharing::ToServer& message) {
  if (!links_.is_up(raw(id))) return;
  Server& server = servers_.at(raw(id));
  if (const auto* ask = std::get_if<sharing::Subscribe>(&message)) {
    server.feeds[ask->feed] = {{ask->feed, ask->span, ask->phase}, {}};
  } else if (const auto* amend = std::get_if<sharing::Amend>(&message)) {
    const auto feed = server.feeds.find(amend->feed);
    if (feed != server.feeds.end()) feed->second.need = *amend;
  } else if (const auto* leave = std::get_if<sharing::Unsubscribe>(&message)) {
    server.feeds.erase(leave->feed);
  } else if (const auto& watch = std::get<sharing::Watch>(message); watch.bands.mask != 0) {
    server.watched[watch.title] = watch.bands;
  } else {
    server.watched.erase(watch.title);
  }
  links_.send(raw(id), transport::encode(message, server.agreed_offset));
}

void Upstream::link_up(Time now, PeerId server) {
  servers_[server].agreed_offset = links_.offset_of(server);
  policy_.server_up(to_seconds(now), ServerId{server});
}

void Upstream::link_down(Time now, PeerId server) {
  for (const auto& [group, joins] : servers_.at(server).joins) network_.leave(group);
  servers_.erase(server);
  witnesses_.lose(ServerId{server});
  policy_.server_down(to_seconds(now), ServerId{server});
}

void Upstream::message(Time now, PeerId id, const wire::link::Message& message) {
  if (message.has_membership()) return regroup(id, message.membership());
  if (message.has_testimony()) return witnesses_.hear(ServerId{id}, message.testimony());
  if (message.has_avoid_title()) {
    return policy_.avoid(to_seconds(now), ServerId{id}, TitleId{message.avoid_title()});
  }
  Server& server = servers_.at(id);
  if (message.has_denied()) server.feeds.erase(FeedId{message.denied().feed()});
  if (const auto feed = server.feeds.find(FeedId{message.granted().feed()});
      feed != server.feeds.end() && transport::decode_to_access(message, 0)) {
    feed->second.granted = message;
  }
  deliver(now, id, message);
}

// A server answers a subscription at once. If either end could not read what the other sent, policy
// would wait for ever, and so would every newcomer to that part of the film.
bool Upstream::is_stuck(Time now, PeerId id) {
  Server& server = servers_.at(id);
  if (now < server.review_at) return false;
  server.review_at = now + kReviewEvery;
  return std::ranges::any_of(server.feeds, [](auto& entry) {
    return !entry.second.granted && std::exchange(entry.second.overdue, true);
  });
}

void Upstream::deliver(Time now, PeerId server, const wire::link::Message& message) {
  if (const auto decoded =
          transport::decode_to_access(message, servers_.at(server).agreed_offset)) {
    policy_.receive(to_seconds(now), ServerId{server}, *decoded);
  } else {
    ++counters_["link_message_malformed"];
  }
}

// Policy believes that a phase holds for good, so when the clocks have drifted apart each side is
// told everything again. Otherwise a slow server's film would come later and later.
void Upstream::clock_read(Time now, PeerId id, Seconds offset) {
  Server& server = servers_.at(id);
  if (std::abs(offset - server.agreed_offset) <= kDriftTolerance) return;
  ++counters_["clock_corrections"];
  server.agreed_offset = offset;
  std::vector<wire::link::Message> grants;
  for (const auto& [feed_id, feed] : server.feeds) {
    links_.send(id, transport::encode(feed.need, server.agreed_offset));
    if (feed.granted) grants.push_back(*feed.granted);
  }
  for (const auto& [title, bands] : server.watched) {
    links_.send(id, transport::encode(sharing::Watch{title, bands}, server.agreed_offset));
  }
  for (const wire::link::Message& granted : grants) deliver(now, id, granted);
}

void Upstream::regroup(PeerId server, const wire::link::Membership& membership) {
  const Address group{membership.ip(), static_cast<std::uint16_t>(membership.port())};
  std::map<Address, int>& joins = servers_.at(server).joins;
  if (membership.member()) {
    if (joins[group]++ == 0) network_.join(group, links_.address_of(server));
  } else if (joins.contains(group) && --joins[group] == 0) {
    joins.erase(group);
    network_.leave(group);
  }
  wire::link::Message seen;
  seen.set_membership_seen(membership.version());
  links_.send(server, std::move(seen));
}

}  // namespace kvod::access
