#include "lab/plan/node.h"

#include <algorithm>

namespace kvod::lab::plan {

void Nodes::Server::run_turn(Seconds until) {
  std::vector<Letter<policy::ToServer>> letters;
  for (const auto& node : all.access_) {
    auto& outbox = node->outboxes[index];
    if (up) letters.insert(letters.end(), outbox.begin(), outbox.end());
    outbox.clear();
  }
  std::ranges::stable_sort(letters, {}, &Letter<policy::ToServer>::at);
  for (const auto& letter : letters) {
    now = std::max(now, letter.at);
    policy->receive(now, AccessId(letter.from), letter.message);
  }
  if (until > all.scenario_.measure_from) messages += letters.size();
  now = until;
  if (up) policy->advance(now);
}

void Nodes::Access::run_turn(Seconds until) {
  for (const auto& server : all.servers_) {
    auto& outbox = server->outboxes[index];
    for (const auto& letter : outbox) {
      if (up) policy->receive(now, ServerId(letter.from), letter.message);
    }
    if (until > all.scenario_.measure_from) messages += outbox.size();
    outbox.clear();
  }
  if (up) {
    for (const auto& [at, call] : calls) {
      run_until(at);
      call(*policy, now);
    }
    run_until(until);
  }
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
