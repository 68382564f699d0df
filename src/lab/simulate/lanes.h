#pragma once

#include <deque>

#include "base/core/random.h"
#include "lab/simulate/fabric.h"
#include "protocol/wire/lanes.h"

namespace kvod::lab::simulate {

// A node's lanes, each a host of its own that shares the head's clock, link and pauses. A task
// waits for as long as a thread might take to wake, which is drawn from the seed.
class Lanes final : public wire::Lanes {
 public:
  Lanes(Scheduler& scheduler, Host& head, Port& port, std::size_t count, Random random);

  std::size_t count() const override { return lanes_.size(); }
  wire::Network& network(std::size_t lane) override { return lanes_.at(lane); }
  void start(std::size_t lane, wire::Endpoint& endpoint) override;
  void stop() override;
  void post(std::size_t lane, Task task) override;
  void post_to_head(Task task) override { deliver(head_, head_reached_at_, std::move(task)); }

  // How long the busiest has worked since the last call. They must have processors.
  Duration take_longest_work();

 private:
  struct Lane final : wire::Network {
    Lane(Host& its_host, Port& its_port) : host(its_host), port(its_port) {}

    void send(Address to, wire::Train train) override { port.send(to, std::move(train), host); }
    void send(Address to, ByteView datagram) override { port.send(to, datagram, host); }
    void join(Address group, Address source) override { port.join(group, source); }
    void leave(Address group) override { port.leave(group); }
    Time arrival(Time now) const override { return host.arrival().value_or(now); }

    Host& host;
    Port& port;
    Time reached_at;  // by the last task that was posted to it
    Duration worked{};
  };

  void deliver(Host& host, Time& reached_at, Task task);

  Scheduler& scheduler_;
  Host& head_;
  Random random_;
  Time head_reached_at_;
  std::deque<Lane> lanes_;
};

}  // namespace kvod::lab::simulate
