#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "service/store/member/raft_log.h"
#include "service/store/placement.h"

// When a member's etcd may start. Raft trusts a member to remember what it acknowledged, and a disk
// cannot show that it has been emptied or rolled back, so no disk is trusted: a member starts only
// with a log that makes up for whatever it may have forgotten, or that another
// member knows to be the one that it stopped with. docs/store.md has the argument.
namespace kvod::store {

inline constexpr std::size_t kMembers = 3;

// A running guard's memory of how another member left its disk. It changes only for one who names
// its serial, so a late request does nothing.
struct Receipt {
  std::uint64_t serial = 0;
  std::string seal;  // empty: it vouches for nothing

  bool operator==(const Receipt&) const = default;
};

// What a member's guard says of itself.
struct Standing {
  enum class Phase : std::uint8_t {
    kWaiting,
    kStarting,  // keeps the others from deciding anything on the belief that it is waiting
    kRunning,
  };

  Phase phase = Phase::kWaiting;
  std::uint64_t ticket = 0;   // drawn afresh whenever the log may have changed
  RaftLog log;                // as it was before etcd started
  std::uint64_t invites = 0;  // the ticket of the member that is to make a quorum with this one
  bool failing = false;  // its etcd keeps failing or its database is damaged, so its log is only
                         // for others to copy
  bool seated = true;    // not if it has moved, and etcd has yet to hear of that
  std::string seal;      // of its log
  std::array<Receipt, kMembers> receipts;
  Placement placement;
  int false_starts = 0;  // in a row: its etcd ran, but applied nothing, while the third waited

  bool operator==(const Standing&) const = default;
};

// Every member's standing, by index; empty for one that cannot be reached.
using Roll = std::array<std::optional<Standing>, kMembers>;

struct Move {
  enum class Kind : std::uint8_t {
    kWait,
    kRejoin,  // the others run: have them commit a write, copy the leader's log, and start
    kCopy,    // nobody runs, and this one is to start but lacks entries: copy them from `source`
    kLead,    // nobody runs, and no log is longer: start, and invite `partner`, which has the same
    kFollow,  // invited: start
    kResume,  // `source` runs, and knows that the disk is as this one left it: start
  };

  Kind kind = Kind::kWait;
  std::string_view reason;
  std::uint64_t cluster = 0;  // but for kRejoin, of the longest log; 0 to found a new store
  std::uint64_t partner = 0;  // the ticket of the member that is invited, or copied
  // For kLead, the other's. Two equal moves then prove an instant when nobody was running.
  std::uint64_t third = 0;
  std::size_t source = 0;

  bool operator==(const Move&) const = default;
};

std::array<std::size_t, 2> others(std::size_t self);

// For a member whose etcd is not running. A guard says that its etcd runs even if that hangs, so
// only a rejoining that has failed shows that the others may have no quorum.
Move next_move(const Roll& roll, std::size_t self, bool rejoining_failed = false);

bool both_others_run(const Roll& roll, std::size_t self);

// For one whose etcd is: the others wait to compare logs, and cannot while this one's may grow.
// One that it has invited, or vouches for, is instead about to make a quorum with it.
bool should_stand_down(const Roll& roll, std::size_t self);

// For one whose etcd has long applied nothing. Its Raft may be dead, or its
// partner's, and nothing tells which. If the third is there, another pair can be tried.
bool another_pair_could_start(const Roll& roll, std::size_t self);

}  // namespace kvod::store
