#include "lab/plan/node.h"

#include <algorithm>

namespace kvod::lab::plan {

void Nodes::Server::run_turn(Seconds until) {
  if (!up) inbox.clear();
  std::ranges::stable_sort(inbox, {}, &Letter<sharing::ToServer>::at);
  for (const auto& letter : inbox) {
    now = std::max(now, letter.at);
    policy->receive(to_time(now), AccessId(letter.from), letter.message);
  }
  if (until > all.scenario_.measure_from) messages += inbox.size();
  inbox.clear();
  now = until;
  if (up && policy->deadline() <= to_time(now)) policy->advance(to_time(now));
}

void Nodes::Access::run_turn(Seconds until) {
  if (up) {
    for (const auto& letter : inbox) {
      policy->receive(to_time(now), ServerId(letter.from), letter.message);
    }
    if (until > all.scenario_.measure_from) messages += inbox.size();
    for (const auto& [at, call] : calls) {
      run_until(at);
      call(*policy, to_time(now));
    }
    run_until(until);
  }
  inbox.clear();
  calls.clear();
  now = until;
}

void Nodes::Access::run_until(Seconds until) {
  for (Time due = policy->deadline(); due <= to_time(until); due = policy->deadline()) {
    now = std::max(now, to_seconds(due));
    policy->advance(std::max(due, to_time(now)));
  }
  now = std::max(now, until);
}

}  // namespace kvod::lab::plan
