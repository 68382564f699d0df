#pragma once

#include <mutex>
#include <vector>

#include "base/core/time.h"
#include "operate/api/api_key.h"
#include "operate/api/exchange.h"
#include "protocol/transport/meters.h"

namespace kvod::api {

// Decides whose requests are handled. It waits for nothing, so a stranger costs the store nothing
// and holds no thread. Any thread may call it.
class Gate {
 public:
  // So a revocation holds within this, also at a node that is cut from the store.
  static constexpr Duration kKeysStandFor = std::chrono::seconds(2);
  static constexpr int kRequestsPerSecond = 500;  // for each key, after a second's worth at once

  // The store's keys, by a reading that began at `asked`.
  void learn(Time asked, const std::vector<ApiKey>& keys);
  bool knows_keys(Time now) const;
  bool has_a_key_for(const std::string& scope) const;
  // Returns the key's name. Throws a Problem.
  std::string admit(Time now, const Request& request, const std::string& scope);

 private:
  struct Holder {
    ApiKey key;
    transport::TokenBucket allowance{kRequestsPerSecond, kRequestsPerSecond};
  };

  mutable std::mutex mutex_;
  std::map<std::string, Holder> by_hash_;
  Time known_until_ = Time::min();
};

}  // namespace kvod::api
