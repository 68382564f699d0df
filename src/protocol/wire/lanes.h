#pragma once

#include <functional>

#include "protocol/wire/network.h"

namespace kvod::wire {

// Threads that carry a node's film beside its own, the head. A daemon backs them with real threads,
// and the simulator with queues whose delays it draws from its seed.
class Lanes {
 public:
  using Task = std::function<void(Time now)>;

  virtual ~Lanes() = default;

  virtual std::size_t count() const = 0;
  // Sends from the node's address. Only that lane may use it.
  virtual Network& network(std::size_t lane) = 0;
  // At an access node, the endpoint is given the boxes' envelopes that steering.h assigns to it.
  virtual void start(std::size_t lane, Endpoint& endpoint) = 0;
  // Until then a viewer waits for its film, so its timers should be punctual. Only that lane may
  // call it.
  virtual void hurry(std::size_t /*lane*/, Time /*until*/) {}
  // When this returns, no lane is in a call to its endpoint, and none will make another.
  virtual void stop() = 0;

  // Any of the node's threads may call these. A thread runs its tasks in the order of their
  // posting.
  virtual void post(std::size_t lane, Task task) = 0;
  virtual void post_to_head(Task task) = 0;
};

}  // namespace kvod::wire
