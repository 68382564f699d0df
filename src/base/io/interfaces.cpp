#include "base/io/interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>

#include "base/io/socket.h"

namespace kvod::io {

std::string interface_with(std::uint32_t ip) {
  ifaddrs* list = nullptr;
  os::checked(getifaddrs(&list), "list the network interfaces");
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, freeifaddrs);
  const auto ip_of = [](const sockaddr* address) {
    return to_address(*reinterpret_cast<const sockaddr_in*>(address)).ip;
  };
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    // A loopback interface has every address of its subnet.
    const std::uint32_t mask =
        (entry->ifa_flags & IFF_LOOPBACK) != 0 ? ip_of(entry->ifa_netmask) : ~0U;
    if ((ip_of(entry->ifa_addr) & mask) == (ip & mask)) return entry->ifa_name;
  }
  return "";
}

}  // namespace kvod::io
