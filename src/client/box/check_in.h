#pragma once

#include "client/box/uplink.h"

namespace kvod::box {

// While the session's node is out of touch with the store, it hears of no block, and the store
// hears nothing of the session. So the box checks in with a peer, which speaks for both.
class CheckIn {
 public:
  CheckIn(const Hub& hub, std::uint64_t session, Uplink& uplink)
      : hub_(hub), uplink_(uplink), turn_(session) {}

  void set_needed(Time now, bool needed);
  // Only a peer that is in touch answers, and the box stays with it.
  void answered() { answered_ = true; }

  void send(Time now, Address own_node, wire::Want want);
  Time deadline() const { return due_; }

 private:
  const Hub& hub_;
  Uplink& uplink_;
  std::uint64_t turn_;
  bool answered_ = false;
  Time due_ = kNever;
};

}  // namespace kvod::box
