#pragma once

#include <atomic>
#include <thread>

#include "service/store/member/member_folder.h"

namespace kvod::store {

// Writes through one run of a member's etcd every few seconds, from a thread of its own. An etcd
// whose disk hangs, or whose database is damaged, can go on answering and yet apply nothing.
class Pulse {
 public:
  // It is given `patience` to apply its first write, and more for a large database.
  Pulse(const StoreConfig& config, std::size_t self, const MemberFolder& folder, Duration patience);

  void note_that_it_listens() { listens_ = true; }

  bool has_applied() const { return has_applied_; }
  // For whatever reason, it has applied none for longer than being hashed would explain.
  bool is_stalled() const { return stalled_; }
  // The fault is its own: it never came to listen, or another member applies what it does not.
  bool is_stuck() const { return stuck_; }
  // Neither it nor another has applied any for a long time.
  bool is_idle() const { return idle_; }

 private:
  void run(const StoreConfig& config, std::size_t self, const std::stop_token& stop);

  const MemberFolder& folder_;
  Duration patience_;
  std::atomic<bool> listens_ = false;
  std::atomic<bool> has_applied_ = false;
  std::atomic<bool> stalled_ = false;
  std::atomic<bool> stuck_ = false;
  std::atomic<bool> idle_ = false;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::store
