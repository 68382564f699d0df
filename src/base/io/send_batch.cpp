#include "base/io/send_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cstring>

namespace kvod::io {
namespace {

constexpr std::size_t kMaxMessageBytes = 65'507;  // what one IPv4 packet holds of UDP payload
// Lending takes three calls, so a shorter message is cheaper to copy.
constexpr std::size_t kWorthLending = 20'000;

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
  const Time now = Loop::now();
  for (const Departure& departure : departures) departure.stamp(now);
}

void SendBatch::add(const Departure& departure, std::size_t first, std::size_t count) {
  const wire::Train& train = departure.train;
  const auto stride = static_cast<std::uint16_t>(departure.stride());
  Message& message = messages_[size_];
  message.to = to_sockaddr(departure.detour ? departure.detour->relay : departure.to);
  message.datagrams = count;
  message.bytes = count * stride;
  message.fate = Message::Fate::kCopied;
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

  message.lendable = message.pieces.front().iov_len >= kWorthLending &&
                     sockets_->may_lend(message.pieces.front().iov_base);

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

void SendBatch::flush() {
  for (std::size_t done = 0; done < size_;) {
    if (messages_[done].lendable && sockets_->lend(thread_, headers_[done])) {
      messages_[done++].fate = Message::Fate::kLent;
    } else {
      done += copy_from(done);
    }
  }
  if (size_ > 0) count_sent();
  size_ = 0;
}

// Sends some messages, but not the next that can be lent, and returns how many it has done with.
// sendmmsg stops at the first that fails, and reports why only if that is its first.
std::size_t SendBatch::copy_from(std::size_t first) {
  std::size_t until = first + 1;
  while (until < size_ && !messages_[until].lendable) ++until;
  const int sent = sockets_->send(thread_, {&headers_[first], until - first});
  if (sent >= 0) return sent;
  Message& message = messages_[first];
  if (errno == EIO && send_unsegmented(message, headers_[first].msg_hdr)) return 1;
  tally_.drops.add({to_address(message.to), errno}, message.datagrams);
  message.fate = Message::Fate::kDropped;
  return 1;
}

// Before Linux 6.11, an interface without transmit checksum offload refuses UDP_SEGMENT.
bool SendBatch::send_unsegmented(const Message& message, msghdr header) {
  const std::size_t stride = message.bytes / message.datagrams;
  const std::size_t pieces_each = std::max<std::size_t>(1, header.msg_iovlen / message.datagrams);
  std::array<iovec, 2 * kMaxSegments> pieces = message.pieces;
  if (header.msg_iovlen == 1) {
    auto* const start = static_cast<char*>(pieces.front().iov_base);
    for (std::size_t i = 0; i < message.datagrams; ++i) pieces[i] = {start + i * stride, stride};
  }
  std::array<mmsghdr, kMaxSegments> singles;
  for (std::size_t i = 0; i < message.datagrams; ++i) {
    singles[i].msg_hdr = {.msg_name = header.msg_name,
                          .msg_namelen = header.msg_namelen,
                          .msg_iov = &pieces[i * pieces_each],
                          .msg_iovlen = pieces_each};
  }
  for (auto left = std::span(singles).first(message.datagrams); !left.empty();) {
    const int sent = sockets_->send(thread_, left);
    if (sent < 0) return false;
    left = left.subspan(sent);
  }
  return true;
}

// Once for them all, as the threads contend for the tally.
void SendBatch::count_sent() {
  std::size_t datagrams = 0;
  std::size_t lent = 0;
  std::size_t bytes = 0;
  Usage::Bytes payload{};
  for (const Message& message : std::span(messages_).first(size_)) {
    if (message.fate == Message::Fate::kDropped) continue;
    datagrams += message.datagrams;
    if (message.fate == Message::Fate::kLent) lent += message.datagrams;
    bytes += message.bytes;
    payload[raw(message.purpose)] += message.payload_bytes;
  }
  tally_.datagrams += datagrams;
  tally_.lent += lent;
  tally_.bytes += bytes;
  tally_.usage.count(payload);
}

}  // namespace kvod::io
