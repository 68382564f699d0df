#pragma once

#include <deque>
#include <optional>

#include "base/core/ids.h"
#include "base/core/time.h"

namespace kvod::gateway::rtsp {

// What is known of how much film has reached a player. RTSP does not say, so it is pieced together.
// The player's host acknowledges on the control connection, which shows that it is still there.
// A player that sends RTCP reports, or a request, shows that it is running too. Once its reports
// have stopped, a request does not show that it has been reading.
class Receipts {
 public:
  // All that had been sent to the player by some moment.
  struct Sent {
    Time at;
    std::uint64_t control_bytes = 0;
    std::uint64_t packets = 0;
  };

  void sent(FrameIndex frame, Sent so_far);
  void jumped_to(Time now, FrameIndex frame);  // which is the viewer's place from now on

  // The player speaks RTCP, and its film goes by UDP. Until it reports some, a firewall may be
  // dropping it all, whatever its host acknowledges.
  void expect_reports() { expects_reports_ = true; }
  bool host_acknowledged(Time at, std::uint64_t control_bytes);  // true if that covers more film
  void player_reported(std::uint64_t packets);
  void player_spoke();

  std::optional<FrameIndex> reached() const { return reached_; }
  // When that frame was sent. Its receipt may have waited long for a gateway that stood still.
  Time reached_at() const { return reached_at_; }
  bool nothing_got_through() const { return expects_reports_ && !player_reports_; }
  // For how long film has been on its way without the host's word.
  Duration unacknowledged_for(Time now) const;

 private:
  struct Entry {
    FrameIndex frame;
    Sent so_far;
  };

  void reach(const Entry& entry);

  std::deque<Entry> on_the_way_;
  std::deque<Entry> at_the_host_;  // and not yet reported by the player
  bool expects_reports_ = false;
  bool player_reports_ = false;
  std::uint64_t reported_ = 0;  // in packets, like the next
  std::uint64_t between_reports_ = 0;
  std::optional<FrameIndex> reached_;
  Time reached_at_;
};

}  // namespace kvod::gateway::rtsp
