#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "protocol/wire/network.h"
#include "service/relay/message.h"

namespace kvod::relay {

// An overlay's standing with one relay: it keeps that relay's copy of its memberships true, one
// report at a time, and notices when the relay stops answering.
class Uplink {
 public:
  Uplink(wire::Network& network, Address relay, std::uint64_t session)
      : network_(network), relay_(relay), report_{.session = session} {}

  Address relay() const { return relay_; }
  bool answering() const { return introduced_ && unanswered_ <= kPatience; }

  int reach() const { return reach_; }

  // For about two seconds, which is more than a restart takes.
  bool silent() const { return unanswered_ > kSilence; }

  bool joined(Address group) const { return groups_.contains(group); }
  void set_joined(Address group, bool joined);
  Detour detour(Address group);

  void receive(Time now, const Receipt& receipt);
  void advance(Time now);
  Time deadline() const;

 private:
  // A sender gives up on a relay within 120 ms, well before boxes miss their node's beacon.
  // Doing so wrongly costs nothing, as members listen at the standby too.
  static constexpr Duration kRetry = std::chrono::milliseconds(30);
  static constexpr int kPatience = 2;
  static constexpr int kSilence = 20;
  static constexpr Duration kSenderProbe = std::chrono::milliseconds(60);
  static constexpr Duration kIdleProbe = std::chrono::seconds(1);

  void take_changes();

  wire::Network& network_;
  Address relay_;
  absl::flat_hash_set<Address> groups_;
  std::set<Address> unreported_;
  Report report_;  // keeps its changes until their receipt comes
  Time reported_ = Time::min();
  int unanswered_ = 0;
  int reach_ = 0;
  bool introduced_ = false;
  bool sent_since_report_ = false;
  Bytes scratch_;
};

}  // namespace kvod::relay
