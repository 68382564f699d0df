#include "service/store/etcd/under_deed.h"

#include "service/store/etcd/operations.h"

namespace kvod::store {
namespace {

bool is_trail(const kv::Operation& operation) { return operation.put().key().starts_with(kTrail); }

// A range is read by a caller that passes over other slices, and is erased only once all that is in
// it has expired, in whichever group.
const std::string* single_key_of(const kv::Operation& operation) {
  if (operation.has_put()) return &operation.put().key();
  if (operation.has_range() && operation.range().range_end().empty()) {
    return &operation.range().key();
  }
  if (operation.has_erase() && operation.erase().range_end().empty()) {
    return &operation.erase().key();
  }
  return nullptr;
}

void check_and_trail(kv::Operations& operations, const Deed& deed) {
  for (int i = 0, count = operations.size(); i < count; ++i) {
    if (operations[i].has_transaction()) {
      check_and_trail(*operations[i].mutable_transaction()->mutable_success(), deed);
      check_and_trail(*operations[i].mutable_transaction()->mutable_failure(), deed);
    }
    const std::string* key = single_key_of(operations[i]);
    const std::optional<int> slice = key == nullptr ? std::nullopt : slice_of_key(*key);
    if (!slice) continue;
    if (!deed.serves(*slice)) throw Moved(deed);
    if (!operations[i].has_range() && deed.is_leaving(*slice, Deed::Departure::Stage::kCopying)) {
      kv::add_write(operations, {std::string(kTrail) + *key, "changed"});
    }
  }
}

void drop_trail(const kv::Transaction& request, kv::TransactionResult& answer) {
  const kv::Operations& taken = answer.succeeded() ? request.success() : request.failure();
  for (int i = taken.size() - 1; i >= 0; --i) {
    if (is_trail(taken[i])) {
      answer.mutable_responses()->RemoveLast();
    } else if (taken[i].has_transaction()) {
      drop_trail(taken[i].transaction(), *answer.mutable_responses(i)->mutable_transaction());
    }
  }
}

}  // namespace

void put_under_deed(kv::Transaction& request, const Deed& deed) {
  if (!deed.held().all() || deed.departure) check_and_trail(*request.mutable_success(), deed);
  const std::string key(kDeedKey);
  kv::require_value(request, key, deed.stored);
  kv::add_get(*request.mutable_failure(), key);
}

bool still_has(const kv::TransactionResult& failure, const Deed& deed) {
  return kv::first_found(failure.responses(0)).value_or(Entry{}).value == deed.stored;
}

void settle_under_deed(const kv::Transaction& request, kv::TransactionResult& answer,
                       const Deed& deed) {
  if (answer.succeeded()) return deed.departure ? drop_trail(request, answer) : void();
  // A group that has had a deed and has none was made anew, and is one of several.
  constexpr std::size_t kSeveral = 2;
  const std::string stored = kv::first_found(answer.responses(0)).value_or(Entry{}).value;
  throw Moved(decode_deed(stored, deed.group, kSeveral));
}

}  // namespace kvod::store
