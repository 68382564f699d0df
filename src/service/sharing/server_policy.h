#pragma once

#include <memory>
#include <vector>

#include "service/sharing/messages.h"

namespace kvod::sharing {

struct ServerLimits {
  double streams = 0;
  int servers = 1;  // in the cluster: admission keeps room for losing one
};

// No call may re-enter the policy.
class ServerEffects {
 public:
  virtual ~ServerEffects() = default;
  virtual void send(AccessId node, const ToAccess& message) = 0;
  virtual bool holds(TitleId title) const = 0;
  virtual std::size_t copies_of(TitleId title) const = 0;  // in the cluster
};

// One server's reservations and the schedule of its streams.
class ServerPolicy {
 public:
  ServerPolicy(ServerLimits limits, Streams& streams, ServerEffects& effects);
  ~ServerPolicy();

  void node_up(Seconds now, AccessId node);
  void node_down(Seconds now, AccessId node);  // forgets all that the node had asked for
  void receive(Seconds now, AccessId node, const ToServer& message);
  void advance(Seconds now);
  Seconds deadline() const;

  Load load() const;
  // Roughly the bytes that its records take. It walks them all.
  std::size_t bookkeeping() const;
  std::vector<StreamNews> streams_of(TitleId title, Seconds now) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace kvod::sharing
