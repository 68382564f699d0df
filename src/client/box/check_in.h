#pragma once

#include "client/box/uplink.h"

namespace kvod::box {

// While the session's node is out of touch with the store, it hears of no block, and the store
// hears nothing of the session. So the box checks in with a peer, which speaks for both.
class CheckIn {
 public:
  CheckIn(const Hub& hub, std::uint64_t session, Uplink& uplink)
      : hub_(hub), uplink_(uplink), turn_(session / 2) {}  // it is odd

  void set_needed(Time now, bool needed);
  // Unless it must stop the box, only a peer that is in touch answers. The box stays with that one.
  void answered();
  // Times that it has left such a peer, which then takes it for lost unless these count as moves.
  std::uint32_t moves() const { return moves_; }

  void send(Time now, Address own_node, wire::Want want);
  Time deadline() const { return due_; }

 private:
  void leave_peer() { moves_ += std::exchange(has_peer_, false) ? 1 : 0; }

  const Hub& hub_;
  Uplink& uplink_;
  std::uint64_t turn_;
  bool has_peer_ = false;
  std::uint32_t moves_ = 0;
  std::size_t tries_ = 0;  // since the last answer
  Time sent_at_;
  Time due_ = kNever;
};

}  // namespace kvod::box
