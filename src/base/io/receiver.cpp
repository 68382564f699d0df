#include "base/io/receiver.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/os/wall_clock.h"

namespace kvod::io {
namespace {

constexpr std::size_t kMessagesPerCall = 8;
constexpr std::size_t kMostBytesPerRead = 384 << 10;
constexpr std::size_t kMostParcelsPerRead = 256;
constexpr std::size_t kMostSkipped = 32'768;  // more than a socket holds; a flood never runs out
// Only an emulated delay holds parcels for long. Past this they are dropped as overflows.
constexpr std::size_t kMostHeldBytes = std::size_t{2} << 30;

struct Slot {
  sockaddr_in from;
  iovec bytes;
  alignas(cmsghdr) std::array<char, 3 * CMSG_SPACE(sizeof(timespec))> control;

  msghdr header_for(std::span<std::uint8_t> room) {
    bytes = {room.data(), room.size()};
    return {.msg_name = &from,
            .msg_namelen = sizeof from,
            .msg_iov = &bytes,
            .msg_iovlen = 1,
            .msg_control = control.data(),
            .msg_controllen = control.size()};
  }
};

template <typename Value>
Value value_of(const cmsghdr* note) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(note), sizeof value);
  return value;
}

Receipt receipt_of(msghdr& header, std::size_t bytes, Socket& socket) {
  Receipt receipt{to_address(*static_cast<const sockaddr_in*>(header.msg_name)), bytes, bytes};
  for (cmsghdr* note = CMSG_FIRSTHDR(&header); note != nullptr; note = CMSG_NXTHDR(&header, note)) {
    if (note->cmsg_level == SOL_UDP && note->cmsg_type == UDP_GRO) {
      receipt.stride = value_of<int>(note);
    } else if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SO_RXQ_OVFL) {
      const auto total = value_of<std::uint32_t>(note);
      receipt.overflows = total - std::exchange(socket.overflows, total);
    } else if (note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMPNS) {
      receipt.arrived = os::from_wall_clock(value_of<timespec>(note));
    }
  }
  return receipt;
}

}  // namespace

std::optional<Receipt> peek(Socket& socket, std::span<std::uint8_t> first_bytes) {
  Slot slot;
  msghdr header = slot.header_for(first_bytes);
  const ssize_t bytes = recvmsg(socket.fd.get(), &header, MSG_PEEK | MSG_TRUNC | MSG_DONTWAIT);
  if (bytes < 0) return std::nullopt;
  return receipt_of(header, bytes, socket);
}

void Parcel::release() {
  if (--holders_ == 0) home_.free_.push_back(this);
}

void Parcel::describe(const Receipt& receipt) {
  receipt_ = receipt;
  packets_ = wire::Packets::read(datagrams(), stride(), wire::all_of(wire::kMaxBatch));
  if (packets_ && packets_->count() != count()) packets_.reset();
}

// Longer datagrams than ours are cut short, and then refused by whoever reads them.
Receiver::Receiver(bool gro) : capacity_(gro ? 65'536 : 2'048) {}

Receiver::Read Receiver::read(Socket& socket, std::vector<ParcelRef>& parcels) {
  const std::size_t first = parcels.size();
  if (!read_some(socket, parcels) || !socket.perishable) {
    socket.behind_since = kNever;
    return Read::kInOrder;
  }
  const Time now = Loop::now();
  socket.behind_since = std::min(socket.behind_since, now);
  if (now - socket.behind_since < kLongestBehind) return Read::kInOrder;
  skip_to_newest(socket, parcels, first);
  socket.behind_since = kNever;
  return Read::kSkipped;
}

// Leaves as many parcels from `first` on as there are now.
void Receiver::skip_to_newest(Socket& socket, std::vector<ParcelRef>& parcels, std::size_t first) {
  const std::size_t size = parcels.size();
  bool more = true;
  for (std::size_t skipped = 0; more && skipped < kMostSkipped;) {
    more = read_once(socket, parcels);
    const std::size_t surplus = parcels.size() - size;
    parcels.erase(parcels.begin() + first, parcels.begin() + first + surplus);
    skipped += surplus;
    overflows_ += surplus;
  }
}

// True if more may be waiting.
bool Receiver::read_some(Socket& socket, std::vector<ParcelRef>& parcels) {
  std::size_t bytes = 0;
  for (std::size_t seen = parcels.size(); read_once(socket, parcels);) {
    while (seen < parcels.size()) bytes += parcels[seen++]->bytes();
    if (bytes >= kMostBytesPerRead || parcels.size() >= kMostParcelsPerRead) return true;
  }
  return false;
}

ParcelRef Receiver::copy(Address from, ByteView datagram, std::optional<Time> arrived) {
  stock();
  ParcelRef parcel = free_.back();
  free_.pop_back();
  const std::size_t bytes = std::min(datagram.size(), capacity_);
  std::copy_n(datagram.data(), bytes, parcel->bytes_.get());
  parcel->describe({from, bytes, bytes, arrived});
  return parcel;
}

void Receiver::stock() {
  while (free_.size() < kMessagesPerCall) {
    free_.push_back(all_.emplace_back(std::make_unique<Parcel>(*this, capacity_)).get());
  }
}

// True if more may be waiting.
bool Receiver::read_once(Socket& socket, std::vector<ParcelRef>& parcels) {
  stock();
  std::array<Slot, kMessagesPerCall> slots;
  std::array<mmsghdr, kMessagesPerCall> messages;
  for (std::size_t i = 0; i < kMessagesPerCall; ++i) {
    messages[i].msg_hdr =
        slots[i].header_for({free_[free_.size() - 1 - i]->bytes_.get(), capacity_});
  }
  const int count =
      recvmmsg(socket.fd.get(), messages.data(), kMessagesPerCall, MSG_DONTWAIT, nullptr);
  if (count > 0 && (all_.size() - free_.size()) * capacity_ > kMostHeldBytes) {
    overflows_ += count;
    return false;
  }
  for (int i = 0; i < count; ++i) {
    const Receipt receipt = receipt_of(messages[i].msg_hdr, messages[i].msg_len, socket);
    parcels.emplace_back(free_.back())->describe(receipt);
    datagrams_ += receipt.count();
    overflows_ += receipt.overflows;
    free_.pop_back();
  }
  return count == kMessagesPerCall;
}

}  // namespace kvod::io
