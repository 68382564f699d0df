#pragma once

#include <absl/container/flat_hash_map.h>

#include <bit>

#include "base/core/backoff.h"
#include "base/core/ids.h"

namespace kvod::access {

// The screens that a node has refused for want of processor time, and that will try again. The more
// there are, the longer each is told to wait, so that all their tries together cost little.
class WaitingRoom {
 public:
  // If so, the servers have said that it is a newcomer, and need not be asked again.
  bool holds(ScreenId screen, TitleId title) const {
    const auto found = waiting_.find(screen);
    return found != waiting_.end() && found->second.title == title;
  }

  // Returns how long the screen should wait.
  Duration add(Time now, ScreenId screen, TitleId title) {
    const auto doublings = static_cast<int>(std::bit_width(waiting_.size() / kFew));
    const Duration wait = kRetry.wait(doublings, jitter_);
    waiting_[screen] = {title, now + wait + kRetry.first};
    return wait;
  }

  void remove(ScreenId screen) { waiting_.erase(screen); }

  void tidy(Time now) {
    absl::erase_if(waiting_, [now](const auto& entry) { return now >= entry.second.gives_up_at; });
  }

 private:
  static constexpr Backoff kRetry{std::chrono::seconds(5), std::chrono::seconds(60)};
  static constexpr std::size_t kFew = 250;  // so about fifty try in a second

  struct Entry {
    TitleId title{};
    Time gives_up_at;
  };

  absl::flat_hash_map<ScreenId, Entry> waiting_;
  Random jitter_{0};
};

}  // namespace kvod::access
