#include "lab/plan/node.h"

#include <algorithm>

namespace kvod::lab::plan {

void Nodes::Server::run_turn(Seconds until) {
  if (!up) inbox.clear();
  std::ranges::stable_sort(inbox, {}, &Letter<sharing::ToServer>::at);
  for (const auto& letter : inbox) {
    now = std::max(now, letter.at);
    policy->receive(now, AccessId(letter.from), letter.message);
  }
  if (until > all.scenario_.measure_from) messages += inbox.size();
  inbox.clear();
  now = until;
  if (up) policy->advance(now);
}

void Nodes::Access::run_turn(Seconds until) {
  if (up) {
    for (const auto& letter : inbox) policy->receive(now, ServerId(letter.from), letter.message);
    if (until > all.scenario_.measure_from) messages += inbox.size();
    for (const auto& [at, call] : calls) {
      run_until(at);
      call(*policy, now);
    }
    run_until(until);
  }
  inbox.clear();
  calls.clear();
  now = until;
}

void Nodes::Access::run_until(Seconds until) {
  for (Seconds due = policy->deadline(); due <= until; due = policy->deadline()) {
    now = std::max(now, due);
    policy->advance(now);
  }
  now = std::max(now, until);
}

}  // namespace kvod::lab::plan
