#include "lab/simulate/lanes.h"

namespace kvod::lab::simulate {
namespace {

// A loop naps for a millisecond, and now and then waits for a core too.
constexpr Seconds kNap = 0.001;
constexpr double kChanceOfWaiting = 0.002;
constexpr Seconds kLongestWait = 0.01;

}  // namespace

Lanes::Lanes(Scheduler& scheduler, Host& head, Port& port, std::size_t count, Random random)
    : scheduler_(scheduler), head_(head), random_(random) {
  while (lanes_.size() < count) lanes_.emplace_back(head.add_thread(), port);
}

void Lanes::start(std::size_t lane, wire::Endpoint& endpoint) {
  lanes_.at(lane).host.start(endpoint);
}

void Lanes::stop() {
  for (Lane& lane : lanes_) lane.host.stop();
}

void Lanes::post(std::size_t lane, Task task) {
  deliver(lanes_.at(lane).host, lanes_.at(lane).reached_at, std::move(task));
}

Duration Lanes::take_longest_work() {
  Duration longest{};
  for (Lane& lane : lanes_) {
    const Duration worked = lane.host.cpu()->busy_so_far(scheduler_.now());
    longest = std::max(longest, worked - std::exchange(lane.worked, worked));
  }
  return longest;
}

void Lanes::deliver(Host& host, Time& reached_at, Task task) {
  const Seconds longest = random_.chance(kChanceOfWaiting) ? kLongestWait : kNap;
  reached_at = std::max(reached_at, scheduler_.now() + to_duration(random_.between(0, longest)));
  scheduler_.at(reached_at, host.completion(std::move(task)));
}

}  // namespace kvod::lab::simulate
