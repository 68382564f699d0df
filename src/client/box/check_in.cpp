#include "client/box/check_in.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstAfter = 500ms;  // a change of the store's leader is over by then
constexpr Duration kEvery = 2s;

}  // namespace

void CheckIn::set_needed(Time now, bool needed) {
  if (!needed) {
    due_ = kNever;
    leave_peer();
  } else if (due_ == kNever) {
    due_ = now + kFirstAfter;
  }
}

void CheckIn::send(Time now, Address own_node, wire::Want want) {
  due_ = now + kEvery;
  std::vector<Node> peers = hub_.nodes();
  std::erase_if(peers, [&](const Node& peer) { return peer.address == own_node; });
  if (peers.empty()) return;
  if (!std::exchange(answered_, false)) {
    ++turn_;
    leave_peer();
  }
  wire::FromBox message;
  *message.mutable_check_in() = std::move(want);
  uplink_.send(peers[turn_ % peers.size()].address, message);
}

}  // namespace kvod::box
