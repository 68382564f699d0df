#pragma once

#include <memory>
#include <vector>

#include "base/core/failure_domains.h"
#include "service/sharing/messages.h"

namespace kvod::sharing {

struct ServerLimits {
  Rate streams;
  int servers = 1;               // in the cluster: admission keeps room for losing one domain
  Rate impairment;               // the streams of its budget that it cannot carry for now
  bool admits_newcomers = true;  // as far as its processor time goes
  FailureDomains domains;

  bool operator==(const ServerLimits&) const = default;
};

// The streams that such a server lets newcomers fill, beside the room for a failure.
Rate server_ceiling(const ServerLimits& limits);

// No call may re-enter the policy.
class ServerEffects {
 public:
  virtual ~ServerEffects() = default;
  virtual void send(AccessId node, const ToAccess& message) = 0;
  virtual const Title* held(TitleId title) const = 0;  // null unless it can send the title
  virtual std::vector<ServerId> other_holders(TitleId title) const = 0;
};

struct StreamView {
  StreamId stream{};
  Phase phase;
  BlockRange blocks;  // that it has yet to send
  std::size_t subscribers = 0;
};

// One server's leases and the schedule of its streams.
class ServerPolicy {
 public:
  ServerPolicy(const ServerLimits& limits, Streams& streams, ServerEffects& effects);
  ~ServerPolicy();

  void node_up(Time now, AccessId node);
  void node_down(Time now, AccessId node);  // forgets all that the node had asked for
  void receive(Time now, AccessId node, const ToServer& message);
  // If fewer streams are left than are leased, streams are revoked until the rest fit.
  void set_limits(Time now, const ServerLimits& limits);
  // The part of its film more that repair and parity may take for this node.
  void set_repair_share(Time now, AccessId node, double share);
  void advance(Time now);
  Time deadline() const;

  Load load() const;
  // What newcomers could lease, if there were processor time for them and nobody were absent.
  Rate unbooked() const;
  // Roughly the bytes that its records take. It walks them all.
  std::size_t bookkeeping() const;
  std::vector<StreamView> streams_of(TitleId title, Time now) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace kvod::sharing
