#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace kvod::gateway {

enum class Incident : std::uint8_t {
  kEvicted,
  kMalformed,
  kBadToken,
  kThrottled,
  kRefused,
  kFailed
};

// Counts what peers did wrong or were denied. The log gets only these counts, so that no peer can
// flood it, and nothing that a peer sent, such as a token, is ever in it.
class Incidents {
 public:
  void count(Incident incident) { ++counts_[static_cast<std::size_t>(incident)]; }
  std::map<std::string, std::uint64_t> totals() const;

  // One line for each kind that has happened since the last call. For one thread only.
  void log_news();

 private:
  static constexpr std::size_t kKinds = 6;

  std::array<std::atomic<std::uint64_t>, kKinds> counts_{};
  std::array<std::uint64_t, kKinds> logged_{};
};

}  // namespace kvod::gateway
