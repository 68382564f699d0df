#include "base/io/interfaces.h"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include "base/io/socket.h"

namespace kvod::io {
namespace {

os::Descriptor subscribe() {
  os::Descriptor fd(
      os::checked(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE),
                  "open a netlink socket"));
  const sockaddr_nl topics{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR};
  os::checked(bind(fd.get(), reinterpret_cast<const sockaddr*>(&topics), sizeof topics),
              "follow the network interfaces");
  return fd;
}

// Whether there was any. What it says does not matter, so neither does losing some (ENOBUFS).
bool discard_news(const os::Descriptor& fd) {
  bool any = false;
  while (recv(fd.get(), nullptr, 0, MSG_TRUNC) >= 0 || errno == ENOBUFS) any = true;
  return any;
}

}  // namespace

Interfaces::Interfaces(Loop& loop, Task changed)
    : news_(subscribe()), watch_(loop, news_.get(), [this, changed = std::move(changed)](Time now) {
        if (!discard_news(news_)) return;
        known_.clear();
        changed(now);
      }) {}

int Interfaces::index_of(const std::string& name, std::uint32_t ip) {
  const std::pair key(name, ip);
  if (const auto known = known_.find(key); known != known_.end()) return known->second;
  const auto index =
      static_cast<int>(if_nametoindex((name.empty() ? interface_with(ip) : name).c_str()));
  // The lookup also fails when descriptors run out, which no news would follow.
  if (index != kNone) known_[key] = index;
  return index;
}

std::string interface_with(std::uint32_t ip) {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return "";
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
