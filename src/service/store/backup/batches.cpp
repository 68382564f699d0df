#include "service/store/backup/batches.h"

namespace kvod::store {
namespace {

// Small requests keep saves from waiting long behind them.
constexpr std::size_t kOperationsAtOnce = 400;
constexpr std::size_t kBytesAtOnce = 400'000;

// etcd takes the longest list of each level from what the next may have. The mark is a level too.
static_assert(2 + kOperationsAtOnce + Batches::kMostNested <= kMaxOperations);

}  // namespace

void Batches::add(Json operation, Outcome outcome) {
  const std::size_t bytes = operation.dump().size();  // more than it takes in a request
  if (operations_.size() == kOperationsAtOnce || bytes_ + bytes > kBytesAtOnce) flush();
  if (outcome) outcomes_[operations_.size()] = std::move(outcome);
  operations_.push_back(std::move(operation));
  bytes_ += bytes;
}

void Batches::flush() {
  if (operations_.empty()) return;
  bytes_ = 0;
  const Json results = commit(std::exchange(operations_, {}));
  for (const auto& [index, outcome] : std::exchange(outcomes_, {})) outcome(results.at(index));
}

Json Batches::commit(std::vector<Json> operations) {
  if (mark_.empty()) return client_.commit(std::move(operations)).results;
  const Json result = client_.commit({when({exists(mark_)}, std::move(operations))}).results.at(0);
  if (!held(result)) {
    throw Error("the store was emptied or restored meanwhile; give the same command again");
  }
  return inner_results(result);
}

std::vector<Entry> read_each(Client& client, const std::vector<std::string>& keys) {
  std::vector<Entry> entries;
  Batches batches(client);
  for (const std::string& key : keys) {
    batches.add(get(one_key(key)), [&](const Json& result) {
      if (std::optional<Entry> entry = found(result)) entries.push_back(*std::move(entry));
    });
  }
  batches.flush();
  return entries;
}

}  // namespace kvod::store
