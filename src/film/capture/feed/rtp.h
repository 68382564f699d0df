#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/core/bytes.h"
#include "base/core/time.h"

namespace kvod::capture {

// Empty if the datagram is not RTP.
ByteView rtp_payload(ByteView datagram);
// Whether it is RTP with whole packets of MPEG-TS, which some senders use where none is expected.
bool is_rtp_of_mpeg_ts(ByteView datagram);

// Puts RTP's datagrams in the order in which they were sent, each once.
class RtpSequencer {
 public:
  // For a datagram that others have overtaken. Each true loss holds the feed up so long, which must
  // be less than a standby waits.
  static constexpr std::chrono::milliseconds kPatience{200};

  void add(ByteView datagram, Time arrival);
  // Whether datagrams are held for one that has yet to come.
  bool is_waiting() const { return !held_.empty(); }
  void give_up_waiting();
  std::optional<Bytes> next_payload();

 private:
  struct Held {
    Bytes payload;
    Time arrival;
  };

  void skip_to_first_held();
  void release();

  std::optional<std::uint32_t> source_;
  std::int64_t next_ = 0;  // numbers do not wrap here
  std::map<std::int64_t, Held> held_;
  // The hash of each of the latest datagrams, or nothing for one that was given up.
  std::map<std::int64_t, std::optional<std::size_t>> past_;
  std::deque<Bytes> ready_;
};

}  // namespace kvod::capture
