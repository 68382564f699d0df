#pragma once

#include <string>
#include <vector>

#include "base/os/descriptor.h"
#include "lab/hosts/layout.h"

namespace kvod::lab {

// A network of this process's own, made without root. Nothing sent in it reaches the machine's.
// Every node has its own local address, so the kernel carries multicast cheaply. Store
// members each sit in a further namespace, because etcd cannot be told its source address, and
// its connections could otherwise not be cut.
class PrivateNetwork {
 public:
  // Moves this process, which must have only one thread, into new user and network namespaces.
  explicit PrivateNetwork(const ClusterSpec& spec);

  static Machines machines(const ClusterSpec& spec, int relays);
  static std::vector<std::uint32_t> box_ips(int hosts);

  // What to put before a command for it to run as that store member.
  std::vector<std::string> entrance(int member) const;

 private:
  void add_store_member(int member);

  std::vector<os::Descriptor> store_namespaces_;
};

}  // namespace kvod::lab
