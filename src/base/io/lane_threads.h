#pragma once

#include <memory>
#include <vector>

#include "base/io/udp.h"
#include "protocol/wire/lanes.h"

namespace kvod::io {

class LanePort;

// A thread, a loop and a socket for each of a node's lanes. The head is the port's own loop.
class LaneThreads final : public wire::Lanes {
 public:
  // Puts another network in front of a lane's, which it is given with its loop. May be empty.
  using Wrap = std::function<std::unique_ptr<wire::Network>(Loop&, LanePort&)>;

  // It saves about a tenth of a busy thread. See journal/the-cost-of-bytes.md.
  static constexpr Duration kUnhurriedNap = std::chrono::milliseconds(2);

  // A lane takes a `nap` that is shorter than that only while it is hurried.
  LaneThreads(Loop& head, Port& port, std::size_t count, Duration nap, const Wrap& wrap = {});
  ~LaneThreads() override;

  std::size_t count() const override { return lanes_.size(); }
  wire::Network& network(std::size_t lane) override;
  void start(std::size_t lane, wire::Endpoint& endpoint) override;
  void hurry(std::size_t lane, Time until) override;
  void stop() override;
  void post(std::size_t lane, Task task) override;
  void post_to_head(Task task) override { head_.post(std::move(task)); }

 private:
  struct Lane;

  Loop& head_;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace kvod::io
