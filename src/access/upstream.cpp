#include "access/upstream.h"

#include "transport/link_messages.h"

namespace kvod::access {

using transport::Links;

void Upstream::link_up(Time now, Links::PeerId server) {
  policy_.server_up(to_seconds(now), ServerId{server});
}

void Upstream::link_down(Time now, Links::PeerId server) {
  for (const auto& [group, joins] : joins_[server]) network_.leave(group);
  joins_.erase(server);
  policy_.server_down(to_seconds(now), ServerId{server});
}

void Upstream::message(Time now, Links::PeerId server, const wire::link::Message& message) {
  if (message.has_membership()) {
    regroup(server, message.membership());
  } else if (message.has_avoid_title()) {
    policy_.avoid(to_seconds(now), ServerId{server}, TitleId{message.avoid_title()});
  } else if (const auto decoded = transport::decode_to_access(message, links_.offset_of(server))) {
    policy_.receive(to_seconds(now), ServerId{server}, *decoded);
  } else {
    ++counters_["link_message_malformed"];
  }
}

void Upstream::regroup(Links::PeerId server, const wire::link::Membership& membership) {
  const Address group{membership.ip(), static_cast<std::uint16_t>(membership.port())};
  std::map<Address, int>& joins = joins_[server];
  if (membership.member()) {
    if (joins[group]++ == 0) network_.join(group);
  } else if (joins.contains(group) && --joins[group] == 0) {
    joins.erase(group);
    network_.leave(group);
  }
  wire::link::Message seen;
  seen.set_membership_seen(membership.version());
  links_.send(server, std::move(seen));
}

}  // namespace kvod::access
