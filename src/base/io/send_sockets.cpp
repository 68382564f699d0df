#include "base/io/send_sockets.h"

#include "base/io/block_pool.h"

namespace kvod::io {
namespace {

// An ICMP error about an earlier datagram, to any destination, fails the next send once.
constexpr int kTries = 4;

}  // namespace

SendSockets::SendSockets(Lanes lanes, const UdpOptions& options)
    : lanes_(std::move(lanes)),
      address_(bound_address(lanes_->front().fd)),
      options_(options),
      slots_(1 + options.send_workers) {
  if (!options.sends_to_many) return;
  for (Slot& slot : slots_) slot.own = open_send_only(address_, options);
  steer(lanes_->front(), options.lanes);
}

int SendSockets::send(std::size_t thread, std::span<mmsghdr> messages, int flags) {
  Slot& slot = slots_[thread];
  for (int tries = 1;; ++tries) {
    const int sent =
        sendmmsg(socket_of(slot).get(), messages.data(), messages.size(), flags | MSG_DONTWAIT);
    if (sent >= 0 || errno == ENOBUFS || errno == EIO || tries == kTries) return sent;
    if (errno == EAGAIN && !renew(slot)) return -1;
  }
}

// A message is begun and ended by two calls, so its thread must have the socket to itself.
bool SendSockets::may_lend(const void* bytes) const {
  return options_.sends_to_many && options_.lends_from != nullptr &&
         options_.lends_from->holds(bytes);
}

bool SendSockets::lend(std::size_t thread, mmsghdr message) {
  Slot& slot = slots_[thread];
  message.msg_hdr.msg_iovlen = 0;
  return slot.lender.load(*message.msg_hdr.msg_iov) && send(thread, {&message, 1}, MSG_MORE) == 1 &&
         slot.lender.unload(slot.own);
}

const os::Descriptor& SendSockets::socket_of(Slot& slot) {
  const os::Descriptor& fd = options_.sends_to_many ? slot.own : lanes_->front().fd;
  const int interface = interface_;
  if (slot.interface != interface && send_multicast_on(fd, interface)) slot.interface = interface;
  return fd;
}

bool SendSockets::renew(Slot& slot) const {
  if (!options_.sends_to_many) return false;
  try {
    slot.own = open_send_only(address_, options_);
    slot.interface = 0;
    return true;
  } catch (const Error&) {
    return false;
  }
}

}  // namespace kvod::io
