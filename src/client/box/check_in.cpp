#include "client/box/check_in.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFirstAfter = 500ms;  // a change of the store's leader is over by then
constexpr Duration kEvery = 2s;
constexpr Duration kNextPeer = 500ms;  // once round, for it may be the store that is down
constexpr std::size_t kTriesForItsPeer = 2;

}  // namespace

void CheckIn::set_needed(Time now, bool needed) {
  if (!needed) {
    due_ = kNever;
    leave_peer();
  } else if (due_ == kNever) {
    due_ = now + kFirstAfter;
    tries_ = 0;
  }
}

void CheckIn::answered() {
  // Those that it has asked before may have heard it, though it did not hear them.
  if (!std::exchange(has_peer_, true) && tries_ > 1) ++moves_;
  tries_ = 0;
  if (due_ != kNever) due_ = std::max(due_, sent_at_ + kEvery);
}

void CheckIn::send(Time now, Address own_node, wire::Want want) {
  sent_at_ = now;
  std::vector<Node> peers = hub_.nodes();
  std::erase_if(peers, [&](const Node& peer) { return peer.address == own_node; });
  due_ = now + (++tries_ <= peers.size() ? kNextPeer : kEvery);
  if (peers.empty()) return;
  if (!has_peer_ || tries_ > kTriesForItsPeer) {
    ++turn_;
    leave_peer();
  }
  wire::FromBox message;
  *message.mutable_check_in() = std::move(want);
  uplink_.send(peers[turn_ % peers.size()].address, message);
}

}  // namespace kvod::box
