#pragma once

#include <functional>
#include <map>

#include "base/core/time.h"
#include "service/store/session_report.h"

namespace kvod::access {

// The date at a node that has not yet reached the store. The servers' clocks outvote its own.
class StandInClock {
 public:
  explicit StandInClock(std::function<Seconds(Time)> own) : own_(std::move(own)) {}

  void hear(Time now, ServerId server, store::Date date) { heard_[server] = {now, date}; }
  store::Date date(Time now) const;

 private:
  struct Reading {
    Time at;
    store::Date date;
  };

  std::function<Seconds(Time)> own_;
  std::map<ServerId, Reading> heard_;
};

}  // namespace kvod::access
