#pragma once

#include <sys/socket.h>

#include <array>

#include "base/io/sender.h"

namespace kvod::io {

// Turns trains into sendmmsg calls on one thread.
class SendBatch {
 public:
  // `lane` picks the socket of each port. `flags` says whether to wait for room in it.
  SendBatch(SendTally& tally, std::size_t lane, int flags)
      : tally_(tally), lane_(lane), flags_(flags) {}

  void send(std::span<const Departure> departures);

 private:
  static constexpr std::size_t kMaxMessages = 32;
  static constexpr std::size_t kMaxSegments = 64;  // UDP_MAX_SEGMENTS before Linux 6.9

  // Up to 64 KiB of equal datagrams for one destination.
  struct Message {
    sockaddr_in to;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control;
    std::array<iovec, 2 * kMaxSegments> pieces;
    std::size_t datagrams;
    wire::Purpose purpose;
    double payload_bytes;
  };

  void add(const Departure& departure, std::size_t first, std::size_t count);
  void flush();

  SendTally& tally_;
  std::size_t lane_;
  int flags_;
  int fd_ = -1;
  std::size_t size_ = 0;
  std::array<mmsghdr, kMaxMessages> headers_;
  std::array<Message, kMaxMessages> messages_;
};

}  // namespace kvod::io
