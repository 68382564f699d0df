#include "service/store/etcd/claims.h"

#include <algorithm>

#include "service/store/etcd/requests.h"

namespace kvod::store {
namespace {

using namespace std::string_view_literals;

// Only what callers go by, so that a flip in anything else holds up no answer.
bool are_alike(const kv::Pair& one, const kv::Pair& other) {
  return one.key() == other.key() && one.value() == other.value() &&
         one.mod_revision() == other.mod_revision();
}

}  // namespace

Claims::Claims(const kv::Transaction& request, const kv::TransactionResult& answer)
    : revision_(answer.header().revision()) {
  note(request, answer);
  find_overlaps();
  std::erase_if(bare_conditions_, [this](const auto& bare) {
    return std::ranges::any_of(bare.first->compare(), std::bind_front(&Claims::is_changed, this));
  });
  // No revision shows what lay between two changes.
  std::erase_if(claims_, [](const Claim& claim) {
    return claim.operation->range().revision() == 0 && claim.changed_after &&
           (claim.changed_before || claim.changes);
  });
}

bool Claims::Span::contains(std::string_view other) const {
  if (range_end.empty()) return other == key;
  return key <= other && (range_end == "\0"sv || other < range_end);
}

void Claims::note(const kv::Transaction& transaction, const kv::TransactionResult& result) {
  const auto& taken = result.succeeded() ? transaction.success() : transaction.failure();
  if (taken.empty() && !transaction.compare().empty()) {
    bare_conditions_.emplace_back(&transaction, result.succeeded());
  }
  for (int i = 0; i < taken.size(); ++i) {
    const kv::Operation& asked = taken[i];
    const kv::Result& outcome = result.responses(i);
    if (asked.has_transaction()) {
      note(asked.transaction(), outcome.transaction());
    } else if (asked.has_range()) {
      claims_.push_back({&asked, &outcome, {asked.range().key(), asked.range().range_end()}});
    } else if (asked.has_put()) {
      claims_.push_back({&asked, &outcome, {asked.put().key()}, true});
    } else {
      const Span span{asked.erase().key(), asked.erase().range_end()};
      claims_.push_back({&asked, &outcome, span, outcome.erase().deleted() > 0});
    }
  }
}

// In order of their first keys, the spans that overlap one from behind follow it directly.
void Claims::find_overlaps() {
  std::vector<Claim*> by_key;
  by_key.reserve(claims_.size());
  for (Claim& claim : claims_) by_key.push_back(&claim);
  std::ranges::sort(by_key, {}, [](const Claim* claim) { return claim->span.key; });
  for (auto one = by_key.begin(); one != by_key.end(); ++one) {
    auto other = std::next(one);
    for (; other != by_key.end() && (*one)->span.contains((*other)->span.key); ++other) {
      const auto [earlier, later] = std::minmax(*one, *other);
      earlier->changed_after |= later->changes;
      later->changed_before |= earlier->changes;
    }
  }
}

bool Claims::is_changed(const kv::Condition& condition) const {
  const Span span{condition.key(), condition.range_end()};
  return std::ranges::any_of(
      claims_, [&](const Claim& claim) { return claim.changes && claim.span.overlaps(span); });
}

void Claims::ask_about(const Claim& claim, kv::Range& question) const {
  if (claim.operation->has_range()) {
    question = claim.operation->range();
  } else {
    question.mutable_key()->assign(claim.span.key);
    if (!claim.span.range_end.empty()) question.mutable_range_end()->assign(claim.span.range_end);
    question.set_count_only(claim.operation->has_erase());
  }
  if (question.revision() == 0) question.set_revision(revision_ - (claim.changed_after ? 1 : 0));
}

std::vector<kv::Transaction> Claims::questions(Asked asked) const {
  std::size_t most_conditions = 0;  // they count against the limit too
  for (const auto& [bare, held] : bare_conditions_) {
    most_conditions = std::max<std::size_t>(most_conditions, bare->compare_size());
  }
  std::vector<kv::Transaction> transactions;
  std::size_t added = 0;
  const auto add = [&]() -> kv::Operation& {
    if (added++ % (kMaxOperations - most_conditions) == 0) transactions.emplace_back();
    return *transactions.back().add_success();
  };
  for (const Claim& claim : claims_) {
    kv::Range& question = *add().mutable_range();
    ask_about(claim, question);
    question.set_serializable(asked == Asked::kAtOnce);
  }
  // etcd takes no transaction with another inside it for serializable, so these are never early.
  for (const auto& [bare, held] : bare_conditions_) {
    *add().mutable_transaction()->mutable_compare() = bare->compare();
  }
  return transactions;
}

bool Claims::agrees(const Claim& claim, const kv::RangeResult& found) const {
  if (claim.operation->has_erase()) return found.count() == 0 && found.kvs().empty();
  if (claim.operation->has_range()) {
    const kv::RangeResult& claimed = claim.result->range();
    return found.count() == claimed.count() &&
           std::ranges::equal(found.kvs(), claimed.kvs(), are_alike);
  }
  const kv::Put& put = claim.operation->put();
  return found.count() == 1 && found.kvs_size() == 1 && found.kvs(0).key() == put.key() &&
         found.kvs(0).value() == put.value() && found.kvs(0).mod_revision() == revision_;
}

bool Claims::are_borne_out_by(std::span<const kv::TransactionResult> answers) const {
  std::vector<const kv::Result*> results;
  for (const kv::TransactionResult& answer : answers) {
    for (const kv::Result& result : answer.responses()) results.push_back(&result);
  }
  if (results.size() != claims_.size() + bare_conditions_.size()) return false;
  auto next = results.begin();
  const auto finds = [&](const Claim& claim) { return agrees(claim, (*next++)->range()); };
  const auto holds_alike = [&](const auto& bare) {
    return (*next++)->transaction().succeeded() == bare.second;
  };
  return std::ranges::all_of(claims_, finds) && std::ranges::all_of(bare_conditions_, holds_alike);
}

}  // namespace kvod::store
