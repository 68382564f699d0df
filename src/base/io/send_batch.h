#pragma once

#include <sys/socket.h>

#include <array>

#include "base/io/sender.h"

namespace kvod::io {

inline iovec piece_of(ByteView bytes) {
  return {const_cast<std::uint8_t*>(bytes.data()), bytes.size()};
}

// Turns trains into system calls, on one thread.
class SendBatch {
 public:
  SendBatch(SendTally& tally, std::size_t thread) : tally_(tally), thread_(thread) {}

  void send(std::span<const Departure> departures);

 private:
  static constexpr std::size_t kMaxMessages = 32;
  static constexpr std::size_t kMaxSegments = 64;  // UDP_MAX_SEGMENTS before Linux 6.9

  // Up to 64 KiB of equal datagrams for one destination.
  struct Message {
    sockaddr_in to;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control;
    std::array<iovec, 2 * kMaxSegments> pieces;
    bool lendable;
    std::size_t bytes;
    std::size_t datagrams;
    wire::Purpose purpose;
    enum class Fate : std::uint8_t { kCopied, kLent, kDropped } fate;
    double payload_bytes;
  };

  void add(const Departure& departure, std::size_t first, std::size_t count);
  void flush();
  std::size_t copy_from(std::size_t first);
  bool send_unsegmented(const Message& message, msghdr header);
  void count_sent();

  SendTally& tally_;
  std::size_t thread_;
  SendSockets* sockets_ = nullptr;  // of the messages in hand
  std::size_t size_ = 0;
  std::array<mmsghdr, kMaxMessages> headers_;
  std::array<Message, kMaxMessages> messages_;
};

}  // namespace kvod::io
