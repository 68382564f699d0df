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
    std::uint32_t number = 0;  // as the node knows it; 0 until it is asked
  };

  void add(Command command, std::uint32_t number) {
    if (withheld()) entries_.pop_back();
    if (entries_.size() == kMaxEntries) entries_.erase(entries_.begin() + 1);
    entries_.push_back({command, number});
    served_ = {};
    if (command.kind == CommandKind::kSeek) seek_ = command;
  }
  // The node is now asked for the one that was withheld.
  void ask(std::uint32_t number) { entries_.back().number = number; }
  // For a command that takes the place of these, and goes on from their target.
  void replace() {
    entries_.clear();
    granted_at_.reset();
  }
  void clear() {
    replace();
    seek_.reset();
  }

  // Takes the node's latest word on what it serves. True if that is news.
  bool grant(Time now, std::uint32_t number) {
    const auto entry =
        number == 0 ? entries_.end() : std::ranges::find(entries_, number, &Entry::number);
    if (granted() != nullptr && entry == entries_.begin()) return false;
    if (granted_at_) served_ += now - *granted_at_;
    granted_at_.reset();
    if (entry == entries_.end()) return false;
    if (entry != entries_.begin()) served_ = {};
    entries_.erase(entries_.begin(), entry);
    granted_at_ = now;
    return true;
  }
  // True each time that nodes have served the granted one for this long, between them.
  bool has_used_up(Time now, Duration length) {
    if (served_ + (now - granted_at_.value()) < length) return false;
    served_ = *granted_at_ - now;
    return true;
  }
  Entry take_granted() {
    const Entry entry = entries_.front();
    entries_.erase(entries_.begin());
    granted_at_.reset();
    if (seek_ && (entry.command.id >= seek_->id || empty())) seek_.reset();
    return entry;
  }

  bool empty() const { return entries_.empty(); }
  const Entry* newest() const { return empty() ? nullptr : &entries_.back(); }
  bool withheld() const { return !empty() && entries_.back().number == 0; }
  // The newest that the node has been asked for.
  const Entry* asked() const {
    if (!withheld()) return newest();
    return entries_.size() > 1 ? &entries_.end()[-2] : nullptr;
  }
  // Where the viewer has last asked to go, until the picture is there.
  std::optional<Command> seek() const { return seek_; }
  std::optional<FrameIndex> target() const {
    return seek_ ? std::optional(seek_->frame) : std::nullopt;
  }
  const Entry* granted() const { return granted_at_ ? &entries_.front() : nullptr; }
  Time granted_at() const { return granted_at_.value_or(kNever); }

 private:
  static constexpr std::size_t kMaxEntries = 32;  // more than anyone presses in a round trip

  std::vector<Entry> entries_;  // oldest first
  std::optional<Time> granted_at_;
  Duration served_{};  // before that
  std::optional<Command> seek_;
};

}  // namespace kvod::box
