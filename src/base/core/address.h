#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <utility>

namespace kvod {

// An IPv4 host or multicast group, and a UDP port, both in host byte order.
struct Address {
  std::uint32_t ip = 0;
  std::uint16_t port = 0;

  bool is_multicast() const { return ip >> 28 == 0xE; }
  // Its Ethernet address is that of a group in 224.0.0.x, which switches send to every port.
  bool is_flooded() const { return is_multicast() && (ip & 0x7FFF00) == 0; }
  std::string host() const;       // "10.0.0.1"
  std::string to_string() const;  // "10.0.0.1:7410"

  auto operator<=>(const Address&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const Address& address) {
    return Hash::combine(std::move(hash), address.ip, address.port);
  }
};

// The multicast groups that one node may send to: `count` from `first` on, not counting the
// flooded ones, which are skipped.
struct GroupRange {
  Address first;
  std::uint32_t count = 0;

  Address operator[](std::uint32_t index) const;
};

}  // namespace kvod
