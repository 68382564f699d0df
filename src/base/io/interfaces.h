#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/io/loop.h"

namespace kvod::io {

// The name of the interface that has this address. Empty if none has.
std::string interface_with(std::uint32_t ip);

// Addresses that are all this machine's own, since a loopback interface has their prefix.
struct LoopbackNetwork {
  std::uint32_t ip = 0;
  std::uint32_t mask = 0;

  // A lone address on a loopback does not count, since routers have those and send from them.
  static std::optional<LoopbackNetwork> around(std::uint32_t ip);
  bool contains(std::uint32_t other) const { return ((other ^ ip) & mask) == 0; }
};

// The machine's network interfaces, as they are now. One that is deleted and made again, as
// `ifdown; ifup` does to a VLAN or a bond, has a new index and none of its old memberships.
class Interfaces {
 public:
  static constexpr int kNone = 0;

  // `changed` is called when any answer may have changed.
  Interfaces(Loop& loop, Task changed);

  // Of the one with this name or, if that is empty, of the one that has the address.
  int index_of(const std::string& name, std::uint32_t ip);
  // Where to listen for this source's multicast: the one that the route to it leaves by, unless
  // `own_ip` is given and is only on another.
  int index_toward(std::uint32_t source, std::uint32_t own_ip);

 private:
  os::Descriptor news_;
  Watch watch_;
  std::map<std::pair<std::string, std::uint32_t>, int> known_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, int> toward_;
};

}  // namespace kvod::io
