#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>

#include "base/core/time.h"
#include "client/gateway/pass.h"

namespace kvod::gateway {

// What a gateway knows of the viewings that it does not hold: which peer last did, and which it is
// about to take up unless a peer has them. For any thread.
class Whereabouts {
 public:
  static constexpr std::chrono::minutes kRememberedFor{1};  // at least, since the last `note`

  // A gateway bids before it asks its peers, and until it holds the viewing or has given up. So of
  // two that search at once, at least one hears of the other.
  using Bid = std::shared_ptr<void>;

  Bid bid_for(const Pass& pass);
  bool has_bid_for(const Pass& pass) const;

  void note(Time now, const Pass& pass, std::size_t peer);
  std::optional<std::size_t> last_holder(const Pass& pass) const;
  void forget(const Pass& pass);

 private:
  struct Sighting {
    std::size_t peer = 0;
    Time at;
  };

  mutable std::mutex mutex_;
  std::multiset<Pass::Name> bids_;
  std::map<Pass::Name, Sighting> sightings_;
  Time tidy_at_;
};

}  // namespace kvod::gateway
