#include "base/io/network_lender.h"

#include <linux/errqueue.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace kvod::io {
namespace {

// After a failure so many messages are copied, so that a route that never lends costs few tries.
constexpr int kRest = 1000;
// The kernel copies what goes to this machine or to a container, and more slowly than a plain send.
constexpr int kMostCopied = 32;

std::optional<sock_extended_err> next_notice(const os::Descriptor& socket) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in))>
      control{};
  msghdr header{.msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(socket.get(), &header, MSG_ERRQUEUE | MSG_DONTWAIT) < 0) return std::nullopt;
  sock_extended_err notice{};
  if (const cmsghdr* note = CMSG_FIRSTHDR(&header)) {
    std::memcpy(&notice, CMSG_DATA(note), sizeof notice);
  }
  return notice;
}

}  // namespace

bool NetworkLender::send(const msghdr& message, const wire::BlockRef& block,
                         int multicast_interface) {
  if (!is_ready()) return false;
  if (interface_ != multicast_interface) {
    if (!send_multicast_on(socket_, multicast_interface)) return false;
    interface_ = multicast_interface;
  }
  if (sendmsg(socket_.get(), &message, MSG_ZEROCOPY | MSG_DONTWAIT) < 0) {
    failed_ = block;
    rest();
    return false;
  }
  loans_[next_number_++] = block;
  return true;
}

bool NetworkLender::is_ready() {
  if (!loans_.empty()) take_back();
  if (state_ == State::kLending && copied_ >= kMostCopied) rest();
  if (state_ == State::kSettling && is_settled()) {
    socket_ = os::Descriptor();
    failed_.reset();
    state_ = State::kClosed;
  }
  rests_for_ = std::max(0, rests_for_ - 1);
  return state_ == State::kLending || (state_ == State::kClosed && rests_for_ == 0 && open());
}

bool NetworkLender::open() {
  try {
    socket_ = open_for_loans(address_, options_);
  } catch (const Error&) {
    rests_for_ = kRest;
    return false;
  }
  state_ = State::kLending;
  interface_ = copied_ = 0;
  next_number_ = 0;
  return true;
}

void NetworkLender::take_back() {
  while (const std::optional<sock_extended_err> notice = next_notice(socket_)) {
    if (notice->ee_origin != SO_EE_ORIGIN_ZEROCOPY) continue;
    const int copied = notice->ee_code == SO_EE_CODE_ZEROCOPY_COPIED ? 1 : -1;
    for (std::uint32_t number = notice->ee_info; number != notice->ee_data + 1; ++number) {
      loans_.erase(number);
      copied_ = std::max(0, copied_ + copied);
    }
    if (loans_.empty()) return;
  }
}

bool NetworkLender::is_settled() const {
  int unsent = 0;
  return loans_.empty() && ioctl(socket_.get(), SIOCOUTQ, &unsent) == 0 && unsent == 0;
}

void NetworkLender::rest() {
  state_ = State::kSettling;
  rests_for_ = kRest;
}

}  // namespace kvod::io
