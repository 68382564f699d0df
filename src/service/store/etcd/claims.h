#pragma once

#include <vector>

#include "service/store/etcd/requests.h"

namespace kvod::store {

// What one member's answer to a transaction says that the store holds, as reads that another member
// can be asked. Raft replicates a transaction and not its outcome, so one with a damaged database
// can report a write that nobody else has made: see journal/store-second-word.md.
class Claims {
 public:
  // `request` and `answer` are those of /v3/kv/txn.
  Claims(const Json& request, const Json& answer);

  // Transactions that only read, at the answer's revision. Conditions that led to no operation
  // can only be tried again, as things are now.
  std::vector<Json> questions() const;
  // What a member's answers to those say, in a form that is the same for all who agree.
  static Json findings(const std::vector<Json>& answers);
  // The findings that the answer implies.
  const Json& expected() const { return expected_; }

 private:
  // The keys that an operation names.
  struct Span {
    explicit Span(const Json& range);
    bool overlaps(const Span& other) const;

    std::string from;
    std::string until;  // empty if there is no end
  };
  struct Claim {
    Json range;
    Span span;
    Json finding;
    bool changes = false;         // a put, or an erase that found something
    bool changed_before = false;  // by an earlier operation of the same transaction
    bool changed_after = false;
  };

  void note(const Json& transaction, const Json& result);
  void add(Json range, Json finding, bool changes);
  bool is_changed(const Json& range) const;

  std::int64_t revision_;
  std::vector<Claim> claims_;
  std::vector<std::pair<Json, bool>> bare_conditions_;  // and whether they held
  std::vector<Json> reads_;
  Json expected_ = Json::array();
};

}  // namespace kvod::store
