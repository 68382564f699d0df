#pragma once

#include "protocol/wire/network.h"
#include "protocol/wire/session.pb.h"

// An address as a session message carries it.
namespace kvod::wire {

inline void put_location(Address address, Location& out) {
  out.set_ip(address.ip);
  out.set_port(address.port);
}

inline Address address_of(const Location& location) {
  return {location.ip(), static_cast<std::uint16_t>(location.port())};
}

}  // namespace kvod::wire
