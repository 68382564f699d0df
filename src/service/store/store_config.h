#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/core/address.h"
#include "base/core/key_ring.h"
#include "base/core/time.h"
#include "service/store/latest_revision.h"
#include "service/store/placement.h"

namespace kvod::store {

// A member listens on three TCP ports, from its address's own on: for clients, for the other
// members' etcd, and for their guards.
constexpr Address peer_address(Address member) {
  return {member.ip, static_cast<std::uint16_t>(member.port + 1)};
}
constexpr Address guard_address(Address member) {
  return {member.ip, static_cast<std::uint16_t>(member.port + 2)};
}

// How long things are kept.
struct Retention {
  double records_days = 35;
  double positions_days = 0;  // for ever

  bool operator==(const Retention&) const = default;
};

class KnownGroups;

// All that a member or a client needs to know of one group of the store, which is one etcd. A store
// as a whole is passed as its group 0.
struct StoreConfig {
  std::vector<Address> members;  // three, or one; in the same order on every machine
  KeyRing secret;                // the certificates for mutual TLS are derived from it
  std::uint32_t source_ip = 0;   // where connections come from; 0 leaves it to the kernel
  Retention keep;
  std::shared_ptr<LatestMove> latest_move = std::make_shared<LatestMove>();  // copies share it
  std::shared_ptr<LatestRevision> latest_revision = std::make_shared<LatestRevision>();  // likewise

  std::uint32_t group = 0;
  std::vector<std::uint32_t> ids{0, 1, 2};  // of the members, in the cluster file
  std::shared_ptr<KnownGroups> known;       // null in a store that can have no other group

  // Groups are numbered from 0, with no gap. A process may learn of more while it runs.
  std::size_t count_groups() const;
  StoreConfig of_group(std::size_t number) const;
  std::vector<StoreConfig> groups() const;

  // With the members where they were last heard to be.
  StoreConfig current() const {
    StoreConfig moved = *this;
    moved.members = latest_move->members_or(members);
    return moved;
  }
};

// Runs a task on the daemon's own thread, with the time there. It is called from other threads, and
// must never run the task on those: tasks change what the daemon's thread reads with no lock.
using Post = std::function<void(std::function<void(Time)>)>;

}  // namespace kvod::store
