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

  // The conditions, and likewise the writes, that one operation may have inside it.
  static constexpr std::size_t kMostNested = 500;

  // With a `mark`, it writes only while the store has that key, and throws Error once it has not.
  explicit Batches(Client& client, std::string mark = {})
      : client_(client), mark_(std::move(mark)) {}

  void add(Json operation, Outcome outcome = {});
  void flush();
  // At once, and returns a result for each.
  Json commit(std::vector<Json> operations);

 private:
  Client& client_;
  std::string mark_;
  std::vector<Json> operations_;
  std::map<std::size_t, Outcome> outcomes_;  // by their places among those
  std::size_t bytes_ = 0;
};

// Those of the keys that the store has, in their order.
std::vector<Entry> read_each(Client& client, const std::vector<std::string>& keys);

}  // namespace kvod::store
