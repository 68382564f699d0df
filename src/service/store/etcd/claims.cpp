#include "service/store/etcd/claims.h"

#include <algorithm>

namespace kvod::store {
namespace {

// Only what callers go by, so that a flip in anything else holds up no answer.
Json finding_in(const Json& range_answer) {
  Json finding = Json::array({range_answer.value("count", "0")});
  if (const auto pairs = range_answer.find("kvs"); pairs != range_answer.end()) {
    for (const Json& pair : *pairs) {
      finding.push_back(pair.value("key", ""));
      finding.push_back(pair.value("value", ""));
      finding.push_back(pair.value("mod_revision", "0"));
    }
  }
  return finding;
}

}  // namespace

Claims::Claims(const Json& request, const Json& answer)
    : revision_(static_cast<std::int64_t>(number_in(answer.at("header"), "revision"))) {
  note(request, answer);
  for (Claim& claim : claims_) {
    if (number_in(claim.range, "revision") == 0) {
      // No revision shows what lay between two changes.
      if (claim.changed_after && (claim.changed_before || claim.changes)) continue;
      claim.range["revision"] = std::to_string(revision_ - (claim.changed_after ? 1 : 0));
    }
    reads_.push_back(get(std::move(claim.range)));
    expected_.push_back(std::move(claim.finding));
  }
  for (const auto& [conditions, held] : bare_conditions_) {
    if (std::ranges::any_of(conditions, [&](const Json& one) { return is_changed(one); })) continue;
    reads_.push_back(when(conditions.get<std::vector<Json>>(), {}));
    expected_.push_back(held);
  }
}

Claims::Span::Span(const Json& range)
    : from(bytes_in(range, "key")),
      until(range.contains("range_end") ? bytes_in(range, "range_end") : from + '\0') {
  if (until == std::string(1, '\0')) until.clear();
}

bool Claims::Span::overlaps(const Span& other) const {
  return (until.empty() || other.from < until) && (other.until.empty() || from < other.until);
}

void Claims::note(const Json& transaction, const Json& result) {
  const bool held = result.value("succeeded", false);
  const auto taken = transaction.find(held ? "success" : "failure");
  if (taken == transaction.end() || taken->empty()) {
    if (transaction.contains("compare")) {
      bare_conditions_.emplace_back(transaction["compare"], held);
    }
    return;
  }
  for (std::size_t i = 0; i < taken->size(); ++i) {
    const auto operation = taken->at(i).begin();
    const Json& asked = operation.value();
    const Json& outcome = result.at("responses").at(i).front();
    if (operation.key() == "request_txn") {
      note(asked, outcome);
    } else if (operation.key() == "request_range") {
      add(asked, finding_in(outcome), false);
    } else if (operation.key() == "request_put") {
      const Json& key = asked.at("key");
      add({{"key", key}}, Json::array({"1", key, asked.at("value"), std::to_string(revision_)}),
          true);
    } else {
      Json erased = asked;
      erased["count_only"] = true;
      add(std::move(erased), Json::array({"0"}), number_in(outcome, "deleted") > 0);
    }
  }
}

void Claims::add(Json range, Json finding, bool changes) {
  Span span(range);
  Claim claim{std::move(range), std::move(span), std::move(finding), changes};
  for (Claim& earlier : claims_) {
    if (!earlier.span.overlaps(claim.span)) continue;
    earlier.changed_after |= claim.changes;
    claim.changed_before |= earlier.changes;
  }
  claims_.push_back(std::move(claim));
}

bool Claims::is_changed(const Json& range) const {
  return std::ranges::any_of(claims_, [span = Span(range)](const Claim& claim) {
    return claim.changes && claim.span.overlaps(span);
  });
}

std::vector<Json> Claims::questions() const {
  std::size_t most_conditions = 0;  // they count against the limit too
  for (const auto& [conditions, held] : bare_conditions_) {
    most_conditions = std::max(most_conditions, conditions.size());
  }
  std::vector<Json> transactions;
  for (std::size_t i = 0; i < reads_.size(); ++i) {
    if (i % (kMaxOperations - most_conditions) == 0) transactions.emplace_back();
    transactions.back()["success"].push_back(reads_[i]);
  }
  return transactions;
}

Json Claims::findings(const std::vector<Json>& answers) {
  Json all = Json::array();
  for (const Json& answer : answers) {
    for (const Json& result : answer.at("responses")) {
      all.push_back(result.contains("response_txn") ? Json(held(result))
                                                    : finding_in(result.front()));
    }
  }
  return all;
}

}  // namespace kvod::store
