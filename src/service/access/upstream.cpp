#include "service/access/upstream.h"

#include <fmt/format.h>

#include <cmath>
#include <ranges>

#include "protocol/transport/link/messages.h"
#include "service/access/beacon.h"

namespace kvod::access {
namespace {

// Policy compares phases, so they must not wobble with each estimate of a server's clock.
// Two clocks that differ by 100 parts in a million take five minutes to drift so far.
constexpr Seconds kDriftTolerance = 0.03;

constexpr Duration kReviewEvery = std::chrono::milliseconds(1500);  // five link timeouts
constexpr Duration kLongestUnread = std::chrono::seconds(4);        // no viewer waits longer
constexpr int kDeafAfter = 10;                                      // beacons

}  // namespace

void Upstream::send(Time now, ServerId id, const sharing::ToServer& message) {
  if (!links_.is_up(raw(id))) return;
  Server& server = servers_.at(raw(id));
  if (const auto* ask = std::get_if<sharing::Subscribe>(&message)) {
    const Feed& feed = server.feeds[ask->feed] = {.backlog = backlog_of(now, *ask)};
    intake_.expect(id, feed.backlog);
  } else if (const auto* leave = std::get_if<sharing::Unsubscribe>(&message)) {
    server.feeds.erase(leave->feed);
  } else if (const auto* position = std::get_if<sharing::Position>(&message)) {
    note(server, *position);
  }
  links_.send(raw(id), transport::encode(message, server.agreed_offset));
}

ByteCount Upstream::backlog_of(Time now, const sharing::Subscribe& ask) const {
  const Title* title = directory_.find(ask.title);
  if (title == nullptr || ask.use >= sharing::Use::kFill || ask.blocks.empty()) return {};
  const Seconds late = to_seconds(now - due_at(title->timeline, ask.phase, ask.blocks.hull().from));
  const Seconds all = static_cast<double>(ask.blocks.size()) * title->timeline.block_length();
  return bytes_in(std::clamp(late, 0.0, all), title->rate);
}

void Upstream::tell_share(ServerId server, Rate share) {
  wire::link::Message message;
  message.set_intake_share(static_cast<float>(to_streams(share)));
  links_.send(raw(server), std::move(message));
}

void Upstream::ask_date(Time now) {
  for (auto& [id, server] : servers_) {
    if (now < server.ask_date_at) continue;
    server.ask_date_at = now + std::chrono::seconds(1);
    wire::link::Message message;
    message.set_asks_date(true);
    links_.send(id, std::move(message));
  }
}

// News of a title stops coming with its last viewer.
void Upstream::note(Server& server, const sharing::Position& position) {
  const TitleId title = position.title;
  server.positions[{title, position.viewer}] = position;
  if (position.need != Phase::never()) return;
  server.positions.erase({title, position.viewer});
  const auto other = server.positions.lower_bound({title, {}});
  if (other != server.positions.end() && other->first.first == title) return;
  auto news = server.news.lower_bound({title, {}});
  while (news != server.news.end() && news->first.first == title) news = server.news.erase(news);
}

void Upstream::hear_beacon(Time now, Address from) {
  const auto id = by_address_.find(from);
  if (id == by_address_.end() || !servers_.contains(id->second)) return;
  Server& server = servers_.at(id->second);
  server.quiet_since = now;
  server.beacons_missed = 0;
  if (links_.may_rest(id->second)) listen(now, id->second, server, false);
}

// Beacons that a late server has yet to send are not lost. Nor are those that this node has yet to
// read, or whose group it has yet to join, however punctual its timers are.
bool Upstream::is_excused(Time now, PeerId id) const {
  const Server& server = servers_.at(id);
  return now < server.quiet_since + links_.patience_with(id) ||
         network_.caught_up_at(now) < server.quiet_since + server.beacons_missed * Beacon::kPeriod;
}

void Upstream::asked(Time now, PeerId id, const wire::link::Ask& ask) {
  if (ask.scan() || !ask.packets().empty() || !servers_.contains(id)) return;
  if (const Title* title = directory_.find(TitleId{ask.title()})) {
    intake_.expect(ServerId{id}, bytes_in(title->timeline.block_length(), title->rate));
  }
  if (!is_excused(now, id)) listen(now, id, servers_.at(id), true);
}

void Upstream::listen(Time now, PeerId id, Server& server, bool listening) {
  if (!server.beacon || std::exchange(server.listening, listening) == listening) return;
  server.quiet_since = now;
  listening ? network_.join(*server.beacon, links_.address_of(id)) : network_.leave(*server.beacon);
}

// A server sends copies at once to a node that does not hear it, from its spare capacity. If the
// fault is more likely the node's, policy leases streams of its own.
void Upstream::review_beacons(Time now) {
  std::size_t unheard = 0;
  const bool in_doubt =
      std::ranges::count(std::views::values(servers_), kDeafAfter / 2, &Server::beacons_missed) > 0;
  for (auto& [id, server] : servers_) {
    leave_groups(now, server);
    if (in_doubt || !links_.may_rest(id)) listen(now, id, server, true);
    if (server.listening && server.beacons_missed <= kDeafAfter && !is_excused(now, id)) {
      ++server.beacons_missed;
    }
    const bool heard = server.beacons_missed <= kDeafAfter;
    if (!heard) ++unheard;
    if (std::exchange(server.heard, heard) == heard) continue;
    if (!heard) ++counters_["multicast_lost"];
    wire::link::Message message;
    message.set_hears_groups(heard);
    links_.send(id, std::move(message));
  }
  const bool hears = 2 * unheard <= servers_.size();
  if (std::exchange(hears_groups_, hears) != hears) policy_.set_hears_groups(now, hears);
}

Troubles Upstream::troubles() const {
  std::vector<PeerId> unheard;
  for (const auto& [id, server] : servers_) {
    if (!server.heard) unheard.push_back(id);
  }
  if (unheard.empty()) return {};
  return {
      {"multicast_lost",
       fmt::format("it hears no multicast from server {}, so their film comes by unicast and is "
                   "not shared; look at its firewall and at the core's IGMP",
                   fmt::join(unheard, ", "))}};
}

void Upstream::link_up(Time now, PeerId server) {
  by_address_[links_.address_of(server)] = server;
  servers_[server].agreed_offset = links_.offset_of(server);
  policy_.server_up(now, ServerId{server});
}

void Upstream::link_down(Time now, PeerId server) {
  listen(now, server, servers_.at(server), false);
  for (const auto& [group, joins] : servers_.at(server).joins) network_.leave(group);
  servers_.erase(server);
  intake_.forget(ServerId{server});
  registry_.lose(ServerId{server});
  policy_.server_down(now, ServerId{server});
}

void Upstream::message(Time now, PeerId id, const wire::link::Message& message) {
  if (message.has_membership()) return regroup(now, id, message.membership());
  if (message.has_viewing_reply()) return registry_.hear(ServerId{id}, message.viewing_reply());
  if (message.has_date_ms()) {
    constexpr std::int64_t kLatestMs = std::int64_t{1} << 43;  // so that no sum overflows
    const std::chrono::milliseconds date(std::clamp<std::int64_t>(message.date_ms(), 0, kLatestMs));
    return clock_.hear(now, ServerId{id}, store::Date(date));
  }
  if (message.has_lost_node()) {
    return lost_peers_.hear(now, ServerId{id}, AccessId{message.lost_node()}, servers_.size());
  }
  if (message.has_avoid_title()) {
    return policy_.avoid(now, ServerId{id}, TitleId{message.avoid_title()});
  }
  Server& server = servers_.at(id);
  const auto decoded = transport::decode_to_access(message, server.agreed_offset);
  if (!decoded) {
    ++counters_["link_message_malformed"];
    return;
  }
  if (const auto* denied = std::get_if<sharing::Denied>(&*decoded)) {
    if (const auto feed = server.feeds.extract(denied->feed); feed && !feed.mapped().granted) {
      intake_.expect(ServerId{id}, ByteCount{} - feed.mapped().backlog);
    }
  } else if (const auto* granted = std::get_if<sharing::Granted>(&*decoded)) {
    if (server.feeds.contains(granted->feed)) server.feeds[granted->feed].granted = message;
  } else if (const auto* load = std::get_if<sharing::Load>(&*decoded)) {
    intake_.note_size(ServerId{id}, load->capacity);
  } else if (const auto* news = std::get_if<sharing::StreamNews>(&*decoded)) {
    server.news[{news->title, news->stream}] = message;
    if (news->blocks.empty()) server.news.erase({news->title, news->stream});
  }
  policy_.receive(now, ServerId{id}, *decoded);
}

// A server answers a subscription at once. If either end could not read what the other sent, policy
// would wait for ever, and so would every newcomer to that part of the film.
bool Upstream::is_stuck(Time now, PeerId id) {
  Server& server = servers_.at(id);
  if (now < server.reviewed_at + kReviewEvery + links_.patience_with(id)) return false;
  server.reviewed_at = now;
  return std::ranges::any_of(server.feeds, [](auto& entry) {
    return !entry.second.granted && std::exchange(entry.second.overdue, true);
  });
}

// Policy believes that a phase holds for good, so when the clocks have drifted apart each side is
// told everything again. Otherwise a slow server's film would come later and later.
void Upstream::clock_read(Time now, PeerId id, Seconds offset) {
  Server& server = servers_.at(id);
  if (std::abs(offset - server.agreed_offset) <= kDriftTolerance) return;
  ++counters_["clock_corrections"];
  server.agreed_offset = offset;
  for (const sharing::Position& position : std::views::values(server.positions)) {
    links_.send(id, transport::encode(position, offset));
  }
  // Policy may answer each by changing its feeds.
  std::vector<wire::link::Message> again;
  for (const Feed& feed : std::views::values(server.feeds)) {
    if (feed.granted) again.push_back(*feed.granted);
  }
  std::ranges::copy(std::views::values(server.news), std::back_inserter(again));
  for (const wire::link::Message& each : again) message(now, id, each);
}

// A late node reads its links before its film. To leave at once would throw away the group's last
// blocks, unread, and each would have to be fetched again.
void Upstream::leave_groups(Time now, Server& server) {
  for (; !server.leaves.empty(); server.leaves.pop_front()) {
    const auto [ordered_at, group] = server.leaves.front();
    if (ordered_at > std::max(network_.caught_up_at(now), now - kLongestUnread)) return;
    if (server.joins.contains(group) && --server.joins[group] == 0) {
      server.joins.erase(group);
      network_.leave(group);
    }
  }
}

void Upstream::regroup(Time now, PeerId server, const wire::link::Membership& membership) {
  const Address group{membership.ip(), static_cast<std::uint16_t>(membership.port())};
  std::map<Address, int>& joins = servers_.at(server).joins;
  if (membership.beacon()) {
    listen(now, server, servers_.at(server), false);
    servers_.at(server).beacon = group;
    listen(now, server, servers_.at(server), true);
  } else if (membership.member()) {
    if (joins[group]++ == 0) network_.join(group, links_.address_of(server));
  } else {
    servers_.at(server).leaves.emplace_back(now, group);
    leave_groups(now, servers_.at(server));
  }
  wire::link::Message seen;
  seen.set_membership_seen(membership.version());
  links_.send(server, std::move(seen));
}

}  // namespace kvod::access
