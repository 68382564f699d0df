#pragma once

#include <functional>
#include <map>
#include <utility>

#include "service/store/etcd/client.h"

namespace kvod::store {

// Sends operations a few hundred at a time, in requests that etcd has room for.
class Batches {
 public:
  using Outcome = std::function<void(const Json& result)>;

  explicit Batches(Client& client) : client_(client) {}

  // `bytes` are those of its values.
  void add(Json operation, std::size_t bytes, Outcome outcome = {}) {
    if (outcome) outcomes_[operations_.size()] = std::move(outcome);
    operations_.push_back(std::move(operation));
    bytes_ += bytes + kBytesOfKeys;
    if (operations_.size() >= kOperationsAtOnce || bytes_ >= kBytesAtOnce) flush();
  }

  void flush() {
    if (operations_.empty()) return;
    bytes_ = 0;
    const Json results = client_.commit(std::exchange(operations_, {})).results;
    for (const auto& [index, outcome] : std::exchange(outcomes_, {})) outcome(results.at(index));
  }

 private:
  static constexpr std::size_t kOperationsAtOnce = 400;
  // etcd takes requests of 1.5 MiB, and the entry that crosses this limit may have 1 MiB.
  static constexpr std::size_t kBytesAtOnce = 400'000;
  static constexpr std::size_t kBytesOfKeys = 800;  // a title's name may come up three times

  Client& client_;
  std::vector<Json> operations_;
  std::map<std::size_t, Outcome> outcomes_;  // by their places among those
  std::size_t bytes_ = 0;
};

}  // namespace kvod::store
