#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "service/store/etcd/kv.pb.h"

namespace kvod::store {

// What one member's answer to a transaction says that the store holds, as reads that another member
// can be asked. Raft replicates a transaction and not its outcome, so one with a damaged database
// can report a write that nobody else has made: see journal/store-second-word.md.
class Claims {
 public:
  // Keeps pointers into both. The answer has a result of the right kind for each operation.
  Claims(const kv::Transaction& request, const kv::TransactionResult& answer);

  bool empty() const { return claims_.empty() && bare_conditions_.empty(); }

  // A revision reads the same on every member that has reached it. So a member that is asked
  // `kAtOnce` need not consult the leader, but refuses if it has yet to reach that revision.
  enum class Asked : std::uint8_t { kAtOnce, kOnceCaughtUp };
  // Transactions that only read, at the answer's revision. Conditions that led to no operation
  // can only be tried again, as things are now.
  std::vector<kv::Transaction> questions(Asked asked) const;
  // `answers` are those to the questions.
  bool are_borne_out_by(std::span<const kv::TransactionResult> answers) const;

 private:
  // The keys that an operation or a condition names, as etcd spells them.
  struct Span {
    bool contains(std::string_view other) const;
    bool overlaps(const Span& other) const { return contains(other.key) || other.contains(key); }

    std::string_view key;
    std::string_view range_end;  // empty for one key, and a zero byte for all that follow it
  };
  struct Claim {
    const kv::Operation* operation;
    const kv::Result* result;
    Span span;
    bool changes = false;         // a put, or an erase that found something
    bool changed_before = false;  // by an earlier operation of the same transaction
    bool changed_after = false;
  };

  void note(const kv::Transaction& transaction, const kv::TransactionResult& result);
  void find_overlaps();
  bool is_changed(const kv::Condition& condition) const;
  void ask_about(const Claim& claim, kv::Range& question) const;
  bool agrees(const Claim& claim, const kv::RangeResult& found) const;

  std::int64_t revision_;
  std::vector<Claim> claims_;
  std::vector<std::pair<const kv::Transaction*, bool>> bare_conditions_;  // and whether they held
};

}  // namespace kvod::store
