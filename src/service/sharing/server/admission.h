#pragma once

#include <optional>

#include "service/sharing/capacity.h"
#include "service/sharing/lead_debt.h"
#include "service/sharing/server/schedule.h"
#include "service/sharing/server_policy.h"

namespace kvod::sharing {

// Whether a server can afford one more stream, and for whom.
class Admission {
 public:
  Admission(ServerLimits limits, const Schedule& streams, const StreamsByTitle& titles,
            const Streams& transport, const ServerEffects& effects)
      : capacity_(limits.streams, limits.servers),
        debt_(limits.streams, transport),
        streams_(streams),
        titles_(titles),
        effects_(effects) {}

  // Books the new stream's lead, or says why it cannot be opened. `replaced` may be null.
  std::optional<Denied::Reason> admit(Seconds now, const Subscribe& ask, const Stream* replaced);

  // Brings the load up to date. The nodes should then be told it.
  void review(Seconds now);
  Seconds deadline() const { return next_load_; }
  Load load() const;

 private:
  std::size_t reserved() const;
  std::optional<Denied::Reason> shortage_for(Seconds now, const Subscribe& ask,
                                             const Stream* replaced) const;
  bool has_room(Seconds now, Priority priority) const;
  void note_waiting(Seconds now, Priority priority);
  void count_turn_takers(Seconds now);

  ServerCapacity capacity_;
  LeadDebt debt_;
  const Schedule& streams_;
  const StreamsByTitle& titles_;
  const ServerEffects& effects_;
  Seconds control_denied_at_ = -kForever;
  bool starved_ = false;
  Seconds next_load_ = 0;
  std::size_t turn_takers_ = 0;
};

}  // namespace kvod::sharing
