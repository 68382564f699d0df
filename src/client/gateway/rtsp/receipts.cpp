#include "client/gateway/rtsp/receipts.h"

#include <utility>

namespace kvod::gateway::rtsp {
namespace {

// The kernel keeps the time of an acknowledgement in ticks.
constexpr Duration kKernelTick = std::chrono::milliseconds(10);
// Over half a minute of frames, which is several times the interval between reports.
constexpr std::size_t kMostUnreported = 2048;
// Reports come at random intervals, of which one may be three times the last (RFC 3550, 6.3.1).
constexpr std::uint64_t kMostReportsMissed = 4;

}  // namespace

void Receipts::sent(FrameIndex frame, Sent so_far) { on_the_way_.push_back({frame, so_far}); }

void Receipts::jumped_to(Time now, FrameIndex frame) {
  at_the_host_.clear();
  for (Entry& entry : on_the_way_) entry.frame = frame;
  reach({frame, {now}});
}

void Receipts::reach(const Entry& entry) {
  reached_ = entry.frame;
  reached_at_ = std::max(reached_at_, entry.so_far.at);
}

bool Receipts::host_acknowledged(Time at, std::uint64_t control_bytes) {
  const std::size_t were_on_the_way = on_the_way_.size();
  for (; !on_the_way_.empty(); on_the_way_.pop_front()) {
    const Sent& sent = on_the_way_.front().so_far;
    if (sent.at > at + kKernelTick || sent.control_bytes > control_bytes) break;
    if (at_the_host_.size() == kMostUnreported) at_the_host_.pop_front();
    at_the_host_.push_back(on_the_way_.front());
  }
  if (!player_reports_) player_spoke();
  return on_the_way_.size() < were_on_the_way;
}

void Receipts::player_reported(std::uint64_t packets) {
  player_reports_ = true;
  if (packets > reported_) between_reports_ = packets - std::exchange(reported_, packets);
  for (auto* entries : {&at_the_host_, &on_the_way_}) {
    for (; !entries->empty() && entries->front().so_far.packets <= packets; entries->pop_front()) {
      reach(entries->front());
    }
  }
}

void Receipts::player_spoke() {
  if (nothing_got_through() || at_the_host_.empty()) return;
  // mpv pauses by ceasing to read, and its host then drops the datagrams.
  const std::uint64_t overdue = reported_ + kMostReportsMissed * between_reports_;
  if (player_reports_ && at_the_host_.back().so_far.packets > overdue) return;
  reach(at_the_host_.back());
  at_the_host_.clear();
}

Duration Receipts::unacknowledged_for(Time now) const {
  return on_the_way_.empty() ? Duration::zero() : now - on_the_way_.front().so_far.at;
}

}  // namespace kvod::gateway::rtsp
