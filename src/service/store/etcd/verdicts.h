#pragma once

#include <map>
#include <mutex>

#include "service/store/etcd/guard_report.h"

namespace kvod::store {

// What each guard last told any of a process's clients. Each asking costs both ends a handshake.
class Verdicts {
 public:
  struct Verdict {
    Time asked;
    GuardReport::Data data{};
  };

  Verdict of(Address member);

  // Every client waits for a member that is unchecked, and their handshakes would starve its check.
  // So one asks at a time, and the slower the answer, the longer the rest after it.
  bool may_ask(Address member, Time now, Duration deadline);
  void note(Address member, Verdict verdict, Time now);

 private:
  struct Known {
    Verdict last;
    Time quiet_until;
    bool is_awaited = false;
  };

  std::mutex mutex_;
  std::map<Address, Known> members_;
};

}  // namespace kvod::store
