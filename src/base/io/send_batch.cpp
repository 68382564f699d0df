#include "base/io/send_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace kvod::io {
namespace {

constexpr std::size_t kMaxMessageBytes = 65'507;  // what one IPv4 packet holds of UDP payload

}  // namespace

void SendBatch::send(std::span<const Departure> departures) {
  for (const Departure& departure : departures) {
    if (departure.sockets.get() != sockets_) flush();
    sockets_ = departure.sockets.get();

    const std::size_t most = std::min(kMaxSegments, kMaxMessageBytes / departure.stride());
    const std::size_t packets = departure.train.packets();
    for (std::size_t first = 0; first < packets; first += most) {
      if (size_ == kMaxMessages) flush();
      add(departure, first, std::min(most, packets - first));
    }
  }
  flush();
}

void SendBatch::add(const Departure& departure, std::size_t first, std::size_t count) {
  const wire::Train& train = departure.train;
  const auto stride = static_cast<std::uint16_t>(departure.stride());
  Message& message = messages_[size_];
  message.to = to_sockaddr(departure.detour ? departure.detour->relay : departure.to);
  message.datagrams = count;
  message.purpose = train.purpose;
  message.payload_bytes = train.payload_bytes() * count / train.packets();

  iovec* piece = message.pieces.data();
  std::span slots(train.slots);
  if (!slots.empty()) slots = slots.subspan(first, count);
  const auto skips = [](wire::PacketIndex one, wire::PacketIndex next) { return next != one + 1; };
  if (!departure.detour && std::ranges::adjacent_find(slots, skips) == slots.end()) {
    const std::size_t from = slots.empty() ? first : slots.front();
    *piece++ = piece_of(train.block->datagrams().subspan(from * stride, count * stride));
  } else {
    for (std::size_t i = first; i < first + count; ++i) {
      if (departure.detour) *piece++ = piece_of(departure.detour->prefix);
      *piece++ = piece_of(train.block->datagram(train.slots.empty() ? i : train.slots[i]));
    }
  }

  msghdr& header = headers_[size_++].msg_hdr;
  header = {.msg_name = &message.to,
            .msg_namelen = sizeof message.to,
            .msg_iov = message.pieces.data(),
            .msg_iovlen = static_cast<std::size_t>(piece - message.pieces.data()),
            .msg_control = message.control.data(),
            .msg_controllen = message.control.size()};
  cmsghdr* segment = CMSG_FIRSTHDR(&header);
  segment->cmsg_len = CMSG_LEN(sizeof stride);
  segment->cmsg_level = SOL_UDP;
  segment->cmsg_type = UDP_SEGMENT;
  std::memcpy(CMSG_DATA(segment), &stride, sizeof stride);
}

// sendmmsg stops at the first message that fails, and reports why only if that is its first.
void SendBatch::flush() {
  for (std::size_t done = 0; done < size_;) {
    const int sent = sockets_->send(thread_, {&headers_[done], size_ - done});
    if (sent < 0) {
      tally_.drops.add({to_address(messages_[done].to), errno}, messages_[done].datagrams);
      ++done;
    }
    for (int i = 0; i < sent; ++i, ++done) {
      tally_.datagrams += messages_[done].datagrams;
      tally_.bytes += headers_[done].msg_len;
      tally_.usage.count(messages_[done].purpose, messages_[done].payload_bytes);
    }
  }
  size_ = 0;
}

}  // namespace kvod::io
