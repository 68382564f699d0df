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

  void let_in(ScreenId screen) {
    waiting_.erase(screen);
    ++let_in_;
  }

  // At each beat in which the node is short of time.
  void note_shortage(Time now, std::size_t viewers) {
    short_at_ = now;
    viewers_ = viewers;
    let_in_ = 0;
  }

  // A crowd would fill any lull, and whoever is let in stays. So a crowd is let in only once the
  // node has had time to spare for a while, and then slowly at first.
  bool holds_back(Time now) const {
    if (waiting_.size() < kFew) return false;
    const double calm = to_seconds(now - short_at_ - kLull) / to_seconds(kAudienceDoublesIn);
    return calm <= 0 || static_cast<double>(let_in_) >
                            calm * calm * static_cast<double>(std::max(viewers_, kFew));
  }

  void tidy(Time now) {
    absl::erase_if(waiting_, [now](const auto& entry) { return now >= entry.second.gives_up_at; });
  }

 private:
  static constexpr Backoff kRetry{std::chrono::seconds(5), std::chrono::seconds(60)};
  static constexpr std::size_t kFew = 250;  // so about fifty try in a second
  static constexpr Duration kLull = std::chrono::seconds(2);
  static constexpr Duration kAudienceDoublesIn = std::chrono::seconds(50);

  struct Entry {
    TitleId title{};
    Time gives_up_at;
  };

  absl::flat_hash_map<ScreenId, Entry> waiting_;
  Random jitter_{0};
  Time short_at_;
  std::size_t viewers_ = 0;  // that the node had then
  std::size_t let_in_ = 0;   // since then
};

}  // namespace kvod::access
