#include "base/io/send_sockets.h"

#include "base/io/block_pool.h"

namespace kvod::io {
namespace {

// An ICMP error about an earlier datagram, to any destination, fails the next send once.
constexpr int kTries = 4;
constexpr int kMostRefusalsSpared = 100'000;

}  // namespace

SendSockets::SendSockets(Lanes lanes, const UdpOptions& options)
    : lanes_(std::move(lanes)),
      address_(bound_address(lanes_->front().fd)),
      options_(options),
      network_lender_(address_, options) {
  if (!options.sends_to_many) return;
  if (options.lends_from != nullptr) loopback_ = LoopbackNetwork::around(address_.ip);
  own_ = open_send_only(address_, options);
  steer(lanes_->front(), options);
}

int SendSockets::send(std::span<mmsghdr> messages, int flags) {
  for (int tries = 1;; ++tries) {
    const int sent =
        sendmmsg(socket().get(), messages.data(), messages.size(), flags | MSG_DONTWAIT);
    if (sent >= 0 || errno == ENOBUFS || errno == EIO || tries == kTries) return sent;
    if (errno == EAGAIN && !renew()) return -1;
  }
}

// A message is begun and ended by two calls, so its thread must have the socket to itself.
bool SendSockets::may_lend(const void* bytes) const {
  return options_.sends_to_many && options_.lends_from != nullptr &&
         options_.lends_from->holds(bytes);
}

bool SendSockets::lend(mmsghdr message, const wire::BlockRef& block) {
  const Address to = to_address(*static_cast<const sockaddr_in*>(message.msg_hdr.msg_name));
  if (!loopback_ || !(to.is_multicast() || loopback_->contains(to.ip))) {
    return network_lender_.send(message.msg_hdr, block, interface_);
  }
  message.msg_hdr.msg_iovlen = 0;
  return loopback_lender_.load(*message.msg_hdr.msg_iov) && send({&message, 1}, MSG_MORE) == 1 &&
         loopback_lender_.unload(own_);
}

bool SendSockets::may_segment(Address to) {
  if (unsegmented_.empty() || !unsegmented_.contains(to.ip)) return true;
  refusals_spared_ = (refusals_spared_ + 1) % kMostRefusalsSpared;
  if (refusals_spared_ == 0) unsegmented_.clear();
  return false;
}

const os::Descriptor& SendSockets::socket() {
  const os::Descriptor& fd = options_.sends_to_many ? own_ : lanes_->front().fd;
  if (interface_given_ != interface_ && send_multicast_on(fd, interface_)) {
    interface_given_ = interface_;
  }
  return fd;
}

bool SendSockets::renew() {
  if (!options_.sends_to_many) return false;
  try {
    own_ = open_send_only(address_, options_);
    interface_given_ = 0;
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace kvod::io
