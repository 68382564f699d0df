#include "base/io/lane_threads.h"

#include <thread>

#include "base/io/lane_port.h"

namespace kvod::io {

struct LaneThreads::Lane {
  Lane(Port& own, std::size_t index, Duration nap, const Wrap& wrap)
      : short_nap(nap), port(loop, own, index), wrapped(wrap ? wrap(loop, port) : nullptr) {}

  // The one timer goes before the thread does, so the loop keeps nothing of the endpoint.
  void run(wire::Endpoint& endpoint) {
    pthread_setname_np(pthread_self(), "kvod-lane");
    port.drive(endpoint);
    Timer timer(loop, [&](Time now) {
      endpoint.advance(now);
      loop.set_nap(now < hurried_until ? short_nap : std::max(short_nap, kUnhurriedNap));
    });
    timer.follow([&endpoint] { return endpoint.deadline(); });
    loop.run();
  }

  Duration short_nap;
  Time hurried_until;
  Loop loop;
  LanePort port;
  std::unique_ptr<wire::Network> wrapped;
  std::thread thread;
};

LaneThreads::LaneThreads(Loop& head, Port& port, std::size_t count, Duration nap, const Wrap& wrap)
    : head_(head) {
  while (lanes_.size() < count) {
    lanes_.push_back(std::make_unique<Lane>(port, lanes_.size(), nap, wrap));
  }
}

LaneThreads::~LaneThreads() { stop(); }

wire::Network& LaneThreads::network(std::size_t lane) {
  Lane& its = *lanes_.at(lane);
  return its.wrapped ? *its.wrapped : its.port;
}

void LaneThreads::start(std::size_t lane, wire::Endpoint& endpoint) {
  Lane& its = *lanes_.at(lane);
  its.thread = std::thread([&its, &endpoint] { its.run(endpoint); });
}

void LaneThreads::hurry(std::size_t lane, Time until) { lanes_[lane]->hurried_until = until; }

void LaneThreads::stop() {
  for (const auto& lane : lanes_) {
    if (!lane->thread.joinable()) continue;
    lane->loop.stop();
    lane->thread.join();
  }
}

void LaneThreads::post(std::size_t lane, Task task) { lanes_[lane]->loop.post(std::move(task)); }

}  // namespace kvod::io
