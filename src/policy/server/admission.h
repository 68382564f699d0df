#pragma once

#include <optional>

#include "policy/capacity.h"
#include "policy/lead_debt.h"
#include "policy/server/schedule.h"
#include "policy/server_policy.h"

namespace kvod::policy {

// Whether a server can afford one more stream, and for whom.
class Admission {
 public:
  Admission(ServerLimits limits, const Schedule& streams, const StreamsByTitle& titles,
            const Streams& transport, const ServerEffects& effects)
      : capacity_(Capacity::of_server(limits.streams, limits.servers)),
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
  std::size_t limit_for(Seconds now, Priority priority) const;
  void keep_room_for(TitleId title, std::size_t streams);
  void note_waiting(Seconds now, Priority priority);
  void count_turn_takers(Seconds now);

  Capacity capacity_;
  LeadDebt debt_;
  const Schedule& streams_;
  const StreamsByTitle& titles_;
  const ServerEffects& effects_;
  std::size_t extra_room_ = 0;  // for a failure, beyond what `capacity_` keeps
  Seconds control_denied_at_ = -kForever;
  bool starved_ = false;
  Seconds next_load_ = 0;
  std::size_t turn_takers_ = 0;
};

}  // namespace kvod::policy
