#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <ranges>

#include "service/store/etcd/operations.h"
#include "service/store/format/values.h"

namespace kvod::store {

// One group of the store, in memory: etcd's transactions, and every state that it has been in.
class TestGroup {
 public:
  using State = std::shared_ptr<const Entries>;

  explicit TestGroup(Entries first = {}) : states_{std::make_shared<Entries>(std::move(first))} {}

  const std::vector<State>& states() const { return states_; }
  const Entries& now() const { return *states_.back(); }
  void go_back_to(std::size_t state) { states_.resize(state + 1); }
  void wipe() { states_ = {std::make_shared<Entries>()}; }

  kv::TransactionResult commit(const kv::Transaction& request) {
    Entries entries = now();
    kv::TransactionResult result = run(request, now(), entries);
    if (entries != now()) states_.push_back(std::make_shared<Entries>(std::move(entries)));
    return result;
  }

  kv::TransactionResult look_up(const kv::Transaction& reads, std::size_t state) const {
    Entries entries = *states_.at(state);
    return run(reads, *states_.at(state), entries);
  }

 private:
  // As in etcd, all conditions are judged before any operation is carried out.
  static kv::TransactionResult run(const kv::Transaction& request, const Entries& before,
                                   Entries& entries) {
    kv::TransactionResult result;
    result.set_succeeded(std::ranges::all_of(request.compare(), [&](const kv::Condition& one) {
      const auto found = before.find(one.key());
      if (one.target() != kv::Condition::VALUE) return found == before.end();
      return found != before.end() && found->second == toggle_key_mark(one.key(), one.value());
    }));
    for (const kv::Operation& one : result.succeeded() ? request.success() : request.failure()) {
      kv::Result& outcome = *result.add_responses();
      if (one.has_transaction()) {
        *outcome.mutable_transaction() = run(one.transaction(), before, entries);
      } else if (one.has_put()) {
        entries[one.put().key()] = toggle_key_mark(one.put().key(), one.put().value());
      } else if (one.has_erase()) {
        const auto span = span_of(entries, one.erase().key(), one.erase().range_end());
        entries.erase(span.first, span.second);
      } else {
        read(one.range(), entries, *outcome.mutable_range());
      }
    }
    return result;
  }

  static std::pair<Entries::iterator, Entries::iterator> span_of(Entries& entries,
                                                                 const std::string& key,
                                                                 const std::string& end) {
    if (end.empty()) return entries.equal_range(key);
    return {entries.lower_bound(key), entries.lower_bound(std::max(key, end))};
  }

  static void read(const kv::Range& range, Entries& entries, kv::RangeResult& result) {
    for (auto [each, end] = span_of(entries, range.key(), range.range_end()); each != end; ++each) {
      if (range.limit() > 0 && result.kvs_size() == range.limit()) return result.set_more(true);
      kv::Pair& pair = *result.add_kvs();
      pair.set_key(each->first);
      if (!range.keys_only()) pair.set_value(toggle_key_mark(each->first, each->second));
    }
  }

  std::vector<State> states_;
};

}  // namespace kvod::store
