#pragma once

#include <map>

#include "protocol/transport/link/links.h"
#include "protocol/transport/send/sender.h"
#include "service/capacity/governor.h"
#include "service/capacity/processor_meter.h"
#include "service/server/disk_meter.h"
#include "service/sharing/server_policy.h"

namespace kvod::server {

// What a server can really send: the least of its budget, its link, its disk and its
// processor. It keeps the sender and policy within that.
class Gauges {
 public:
  Gauges(const transport::Hop& hop, const Directory& directory, transport::Sender& sender,
         sharing::ServerPolicy& policy, DiskMeter& disk);

  void set_budget(Rate streams);
  void echoed(Time now, transport::Links::PeerId node, const transport::Link::Echo& echo);
  void forget(transport::Links::PeerId node) { delays_.erase(node); }
  void note_strain(Time now, const Strain& strain);
  // `lag`: how long after its time this call has come.
  void advance(Time now, Duration lag, transport::Links& links);

  Rate budget() const { return budget_; }
  // As far as its processor time goes. Policy has been told the same.
  bool admits_newcomers() const { return limits_.admits_newcomers; }
  Troubles troubles() const;

 private:
  enum class End : std::uint8_t { kOwn, kNodes, kEither };  // of the paths to the access nodes

  void govern(Time now, Duration lag, const transport::Links& links);

  const Directory& directory_;
  transport::Sender& sender_;
  sharing::ServerPolicy& policy_;
  DiskMeter& disk_;
  double stream_bytes_;
  Rate budget_;
  transport::LinkMeter link_;
  capacity::ProcessorMeter processors_;
  capacity::Governor governor_{capacity::Governor::Role::kServer};
  std::map<transport::Links::PeerId, transport::UsualDelay> delays_;
  sharing::ServerLimits limits_;  // that policy was last given
  End narrow_end_ = End::kOwn;    // if the link's meter finds one
};

}  // namespace kvod::server
