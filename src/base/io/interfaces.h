#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/io/loop.h"

namespace kvod::io {

// The name of the interface that has this address. Empty if none has.
std::string interface_with(std::uint32_t ip);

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
