#include "base/io/sender.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace kvod::io {
namespace {

constexpr std::size_t kMaxSegments = 64;          // UDP_MAX_SEGMENTS before Linux 6.9
constexpr std::size_t kMaxMessageBytes = 65'507;  // what one IPv4 packet holds of UDP payload
// Lending takes several calls, so a shorter message is cheaper to copy.
constexpr std::size_t kWorthLending = 20'000;

iovec piece_of(ByteView bytes) { return {const_cast<std::uint8_t*>(bytes.data()), bytes.size()}; }

// Up to 64 KiB of a train's datagrams, for one call.
class Message {
 public:
  Message(Address to, const wire::Train& train, const std::optional<relay::Detour>& detour,
          std::size_t first)
      : to_(to_sockaddr(detour ? detour->relay : to)),
        stride_(train.block->shape().datagram() + (detour ? relay::kHeaderBytes : 0)),
        datagrams_(std::min({train.packets() - first, kMaxSegments, kMaxMessageBytes / stride_})) {
    std::span slots(train.slots);
    if (!slots.empty()) slots = slots.subspan(first, datagrams_);
    const auto skips = [](wire::PacketIndex one, wire::PacketIndex next) {
      return next != one + 1;
    };
    if (!detour && std::ranges::adjacent_find(slots, skips) == slots.end()) {
      const std::size_t from = slots.empty() ? first : slots.front();
      pieces_[size_++] = piece_of(train.block->datagrams().subspan(from * stride_, bytes()));
      return;
    }
    for (std::size_t i = 0; i < datagrams_; ++i) {
      if (detour) pieces_[size_++] = piece_of(detour->prefix);
      pieces_[size_++] = piece_of(train.block->datagram(slots.empty() ? first + i : slots[i]));
    }
  }

  Address to() const { return to_address(to_); }
  std::size_t datagrams() const { return datagrams_; }
  std::size_t bytes() const { return datagrams_ * stride_; }

  // Each is false, with errno, if the message is still to be sent.
  bool lend(SendSockets& sockets, const wire::BlockRef& block) {
    return pieces_.front().iov_len >= kWorthLending && sockets.may_lend(pieces_.front().iov_base) &&
           sockets.may_segment(to()) && sockets.lend(segmented(), block);
  }
  bool copy(SendSockets& sockets) {
    if (sockets.may_segment(to())) {
      mmsghdr header = segmented();
      if (sockets.send({&header, 1}) == 1) return true;
      if (errno != EIO) return false;
      sockets.note_refused_segments(to());
    }
    return copy_unsegmented(sockets);
  }

 private:
  mmsghdr header_for(iovec* pieces, std::size_t count) {
    return {{.msg_name = &to_, .msg_namelen = sizeof to_, .msg_iov = pieces, .msg_iovlen = count}};
  }

  mmsghdr segmented() {
    mmsghdr header = header_for(pieces_.data(), size_);
    header.msg_hdr.msg_control = control_.data();
    header.msg_hdr.msg_controllen = control_.size();
    const auto stride = static_cast<std::uint16_t>(stride_);
    cmsghdr* segment = CMSG_FIRSTHDR(&header.msg_hdr);
    segment->cmsg_len = CMSG_LEN(sizeof stride);
    segment->cmsg_level = SOL_UDP;
    segment->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(segment), &stride, sizeof stride);
    return header;
  }

  bool copy_unsegmented(SendSockets& sockets) {
    if (size_ == 1) {
      auto* const start = static_cast<char*>(pieces_.front().iov_base);
      for (size_ = 0; size_ < datagrams_; ++size_) {
        pieces_[size_] = {start + size_ * stride_, stride_};
      }
    }
    const std::size_t pieces_each = size_ / datagrams_;
    std::array<mmsghdr, kMaxSegments> singles;
    for (std::size_t i = 0; i < datagrams_; ++i) {
      singles[i] = header_for(&pieces_[i * pieces_each], pieces_each);
    }
    for (auto left = std::span(singles).first(datagrams_); !left.empty();) {
      const int sent = sockets.send(left);
      if (sent < 0) return false;
      left = left.subspan(sent);
    }
    return true;
  }

  sockaddr_in to_;
  std::size_t stride_;
  std::size_t datagrams_;
  std::array<iovec, 2 * kMaxSegments> pieces_;
  std::size_t size_ = 0;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control_{};
};

}  // namespace

void Sender::send(SendSockets& sockets, Address to, ByteView datagram) {
  sockaddr_in name = to_sockaddr(to);
  iovec bytes = piece_of(datagram);
  mmsghdr message{
      {.msg_name = &name, .msg_namelen = sizeof name, .msg_iov = &bytes, .msg_iovlen = 1}};
  if (sockets.send({&message, 1}) < 0) {
    tally_.drops.add({to, errno});
    return;
  }
  ++sent_.datagrams;
  sent_.bytes += datagram.size();
}

void Sender::send(SendSockets& sockets, Address to, const wire::Train& train,
                  const std::optional<relay::Detour>& detour) {
  for (std::size_t first = 0; first < train.packets();) {
    Message message(to, train, detour, first);
    first += message.datagrams();
    if (message.lend(sockets, train.block)) {
      sent_.lent += message.datagrams();
    } else if (!message.copy(sockets)) {
      tally_.drops.add({message.to(), errno}, message.datagrams());
      continue;
    }
    sent_.datagrams += message.datagrams();
    sent_.bytes += message.bytes();
    sent_.payload[raw(train.purpose)] +=
        train.payload_bytes() * message.datagrams() / train.packets();
  }
}

void Sender::report() {
  const Unreported sent = std::exchange(sent_, {});
  tally_.datagrams += sent.datagrams;
  tally_.bytes += sent.bytes;
  if (sent.payload == Usage::Bytes{}) return;
  tally_.lent += sent.lent;
  tally_.usage.count(sent.payload);
}

}  // namespace kvod::io
