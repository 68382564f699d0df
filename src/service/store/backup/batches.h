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

  // With a `mark`, it writes only while the store has that key, and throws Error once it has not.
  explicit Batches(Client& client, std::string mark = {})
      : client_(client), mark_(std::move(mark)) {}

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
    const Json results = commit(std::exchange(operations_, {}));
    for (const auto& [index, outcome] : std::exchange(outcomes_, {})) outcome(results.at(index));
  }

  // At once, and returns a result for each.
  Json commit(std::vector<Json> operations) {
    if (mark_.empty()) return client_.commit(std::move(operations)).results;
    const Json result =
        client_.commit({when({exists(mark_)}, std::move(operations))}).results.at(0);
    if (!held(result)) {
      throw Error("the store was emptied or restored meanwhile; give the same command again");
    }
    return inner_results(result);
  }

 private:
  static constexpr std::size_t kOperationsAtOnce = 400;
  // etcd takes requests of 1.5 MiB, and the entry that crosses this limit may have 1 MiB.
  static constexpr std::size_t kBytesAtOnce = 400'000;
  static constexpr std::size_t kBytesOfKeys = 800;  // a title's name may come up three times

  Client& client_;
  std::string mark_;
  std::vector<Json> operations_;
  std::map<std::size_t, Outcome> outcomes_;  // by their places among those
  std::size_t bytes_ = 0;
};

}  // namespace kvod::store
