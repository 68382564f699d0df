#include "base/io/interfaces.h"

#include <ifaddrs.h>
#include <linux/rtnetlink.h>
#include <net/if.h>

#include <algorithm>
#include <array>

#include "base/io/socket.h"

namespace kvod::io {
namespace {

os::Descriptor subscribe() {
  os::Descriptor fd(
      os::checked(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE),
                  "open a netlink socket"));
  const sockaddr_nl topics{
      .nl_family = AF_NETLINK,
      .nl_groups = RTMGRP_LINK | RTMGRP_IPV4_IFADDR | RTMGRP_IPV4_ROUTE | RTMGRP_IPV4_RULE};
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

struct Assignment {
  std::string interface;
  std::uint32_t ip;
  std::optional<LoopbackNetwork> loopback;
};

std::vector<Assignment> list_assignments() {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) return {};
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> owner(list, freeifaddrs);
  const auto ip_of = [](const sockaddr* address) {
    return to_address(*reinterpret_cast<const sockaddr_in*>(address)).ip;
  };
  std::vector<Assignment> all;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    all.push_back({entry->ifa_name, ip_of(entry->ifa_addr)});
    if ((entry->ifa_flags & IFF_LOOPBACK) != 0) {
      all.back().loopback = {all.back().ip, ip_of(entry->ifa_netmask)};
    }
  }
  return all;
}

// One that has the very address comes before a loopback, which has every address of its subnet.
std::vector<std::string> interfaces_with(std::uint32_t ip) {
  std::vector<std::string> names;
  std::vector<std::string> loopbacks;
  for (const Assignment& each : list_assignments()) {
    if (each.ip == ip) {
      names.push_back(each.interface);
    } else if (each.loopback && each.loopback->contains(ip)) {
      loopbacks.push_back(each.interface);
    }
  }
  names.insert(names.end(), loopbacks.begin(), loopbacks.end());
  return names;
}

// The interface that the kernel would send there by, as `ip route get` says.
int route_to(std::uint32_t ip) {
  struct {
    nlmsghdr header;
    rtmsg route;
    rtattr attribute;
    std::uint32_t to;
  } const question{
      {.nlmsg_len = sizeof question, .nlmsg_type = RTM_GETROUTE, .nlmsg_flags = NLM_F_REQUEST},
      {.rtm_family = AF_INET, .rtm_dst_len = 32},
      {.rta_len = RTA_LENGTH(sizeof ip), .rta_type = RTA_DST},
      htonl(ip)};
  struct {
    nlmsghdr header;
    rtmsg route;
    std::array<char, 1024> attributes;
  } answer{};
  const int fd = socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE);
  if (fd < 0) return Interfaces::kNone;
  const os::Descriptor owner(fd);
  if (send(fd, &question, sizeof question, 0) < 0 || recv(fd, &answer, sizeof answer, 0) < 0 ||
      answer.header.nlmsg_type != RTM_NEWROUTE || answer.header.nlmsg_len > sizeof answer) {
    return Interfaces::kNone;
  }
  auto left = static_cast<int>(RTM_PAYLOAD(&answer.header));
  for (rtattr* each = RTM_RTA(&answer.route); RTA_OK(each, left); each = RTA_NEXT(each, left)) {
    if (each->rta_type == RTA_OIF) return *static_cast<const int*>(RTA_DATA(each));
  }
  return Interfaces::kNone;
}

}  // namespace

Interfaces::Interfaces(Loop& loop, Task changed)
    : news_(subscribe()), watch_(loop, news_.get(), [this, changed = std::move(changed)](Time now) {
        if (!discard_news(news_)) return;
        known_.clear();
        toward_.clear();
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

int Interfaces::index_toward(std::uint32_t source, std::uint32_t own_ip) {
  const std::pair key(source, own_ip);
  if (const auto known = toward_.find(key); known != toward_.end()) return known->second;
  // A node on this machine sends where its address is, though the route to it is the loopback.
  int index = index_of("", source);
  if (index == kNone) index = route_to(source);
  const std::vector<std::string> with_source = interfaces_with(source);
  const auto leads_there = [&](const std::string& name) {
    return index_of(name, 0) == index || std::ranges::count(with_source, name) > 0;
  };
  if (own_ip != 0 && std::ranges::none_of(interfaces_with(own_ip), leads_there)) {
    index = index_of("", own_ip);
  }
  if (index != kNone) toward_[key] = index;
  return index;
}

std::optional<LoopbackNetwork> LoopbackNetwork::around(std::uint32_t ip) {
  for (const auto& [interface, own_ip, network] : list_assignments()) {
    if (network && network->mask != ~0U && network->contains(ip)) return network;
  }
  return std::nullopt;
}

std::string interface_with(std::uint32_t ip) {
  const std::vector<std::string> names = interfaces_with(ip);
  return names.empty() ? "" : names.front();
}

}  // namespace kvod::io
