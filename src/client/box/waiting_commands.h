#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "client/box/observer.h"

namespace kvod::box {

// The commands that have not taken effect. The node is asked only for the newest, but it may have
// granted an earlier one and given up the old feed for it. The picture must then follow that one,
// or it would starve while the newest waits in a queue.
class WaitingCommands {
 public:
  struct Entry {
    Command command;
    std::uint32_t number = 0;  // as the node knows it
  };

  void add(Command command, std::uint32_t number) {
    if (entries_.size() == kMaxEntries) entries_.erase(entries_.begin() + 1);
    entries_.push_back({command, number});
  }
  void clear() {
    entries_.clear();
    granted_at_.reset();
  }

  // Takes the node's latest word on what it serves. True if that is news.
  bool grant(Time now, std::uint32_t number) {
    const auto entry = std::ranges::find(entries_, number, &Entry::number);
    if (granted() != nullptr && entry == entries_.begin()) return false;
    granted_at_.reset();
    if (entry == entries_.end()) return false;
    entries_.erase(entries_.begin(), entry);
    granted_at_ = now;
    return true;
  }
  Entry take_granted() {
    const Entry entry = entries_.front();
    entries_.erase(entries_.begin());
    granted_at_.reset();
    return entry;
  }

  bool empty() const { return entries_.empty(); }
  const Entry* newest() const { return empty() ? nullptr : &entries_.back(); }
  const Entry* granted() const { return granted_at_ ? &entries_.front() : nullptr; }
  Time granted_at() const { return granted_at_.value_or(kNever); }

 private:
  static constexpr std::size_t kMaxEntries = 32;  // more than anyone presses in a round trip

  std::vector<Entry> entries_;  // oldest first
  std::optional<Time> granted_at_;
};

}  // namespace kvod::box
