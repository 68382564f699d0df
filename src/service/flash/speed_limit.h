#pragma once

#include <limits>
#include <set>

#include "service/server/read_meter.h"

namespace kvod::flash {

// How many viewers a drive may be booked for. When reads stay late the drive is doing all that it
// can, so what it delivers then is its speed. It proves a higher one on reads that nobody is
// waiting for, and never on viewers.
class SpeedLimit final : public server::ReadMeter {
 public:
  static constexpr double kNone = std::numeric_limits<double>::infinity();

  // A drive that can carry `streams`, which is all that its node may send, has no limit.
  SpeedLimit(double stream_bytes, double streams) : stream_bytes_(stream_bytes), most_(streams) {}

  void began(Time now) override { pending_.insert(now); }
  void finished(Time began, double bytes) override;
  // Many times a second, with the viewers that the drive is serving.
  void review(Time now, double viewers);

  // Whether a read has waited for so long that a write could make it late.
  bool is_pressed(Time now) const;
  bool is_due_a_trial(Time now) const {
    return speed_ != kNone && trying_ == 0 && now >= trial_at_;
  }
  // Returns how many blocks to read at once. Each must then be `tried`.
  int begin_trial(Time now);
  void tried(Time now, double bytes);
  void forget();  // another drive is in place

  // 0 while the drive is of no use.
  double viewers() const;

 private:
  // What the drive has delivered since some moment.
  struct Mark {
    Time at;
    double bytes = 0;
    std::uint64_t reads = 0;
  };

  double streams_since(const Mark& mark, Time now) const;

  double stream_bytes_;
  double most_;
  double speed_ = kNone;   // in streams
  double needed_ = 1;      // to be of use, when it last kept up
  double must_prove_ = 0;  // before it is used again

  std::multiset<Time> pending_;  // those that are not yet late
  std::uint64_t late_ = 0;       // and have not finished
  int timely_ = 0;               // since the last review
  double bytes_ = 0;
  std::uint64_t reads_ = 0;
  Time reviewed_at_;
  Mark lagging_since_;

  Time trial_at_;
  Mark trial_;
  int trying_ = 0;
};

}  // namespace kvod::flash
