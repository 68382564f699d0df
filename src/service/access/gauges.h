#pragma once

#include "protocol/transport/link/links.h"
#include "protocol/transport/measure/intake_meter.h"
#include "service/access/echo_panel.h"
#include "service/access/intake_shares.h"
#include "service/capacity/governor.h"
#include "service/capacity/processor_meter.h"

namespace kvod::access {

sharing::AccessLimits limits_of(const Config& config, const Directory& directory);

// What an access node can really send and take in: the least of its budget, its link and its
// processor. It keeps the sender and policy within that.
class Gauges {
 public:
  Gauges(const Config& config, const Directory& directory, const Sessions& sessions, Boxes& boxes,
         transport::Sender& sender, sharing::AccessPolicy& policy, capacity::Governor& governor);

  void set_budget(Rate streams);
  // Every 50 ms or so. `lag`: how long after its time this call has come.
  // `lateness`: the longest that the node, or most of its servers, have lately been held up.
  void review(Time now, Duration lag, Duration lateness);
  // As often. It gives `shares` what the servers may send beside the node's feeds, and has `links`
  // tell them of a queue that is not theirs. Returns the padding to fetch, for a trial of the link.
  ByteCount review_intake(Time now, const transport::IntakeMeter::Use& use, bool most_lose_film,
                          IntakeShares& shares, transport::Links& links);
  void note_strain(Time now, const Strain& strain);
  EchoPanel& panel() { return panel_; }
  const EchoPanel& panel() const { return panel_; }

  Rate for_repair() const { return for_repair_; }  // of what the link brings in
  bool is_choked() const { return for_repair_ != Rate::unlimited(); }
  Rate budget() const { return config_.streams; }
  Rate capacity() const { return limits_.streams; }
  Rate contended_capacity() const { return processors_.contended_capacity(); }
  bool is_alone() const { return limits_.peers.empty(); }
  Findings findings() const;
  Troubles troubles() const;

 private:
  void recall_findings(Time now);

  Config config_;
  const Directory& directory_;
  const Sessions& sessions_;
  const Boxes& boxes_;
  transport::Sender& sender_;
  sharing::AccessPolicy& policy_;
  capacity::Governor& governor_;
  capacity::ProcessorMeter processors_;
  transport::LinkMeter link_;
  transport::IntakeMeter intake_;
  EchoPanel panel_;
  sharing::AccessLimits limits_;  // that policy was last given
  Rate for_repair_ = Rate::unlimited();
  Rate flowing_;  // of the feeds, when they were last counted
  Time count_feeds_at_;
  Seconds waited_for_time_ = 0;  // by controls, when the strain was last noted
};

}  // namespace kvod::access
