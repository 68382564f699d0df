#include "service/store/moves/turn.h"

#include <algorithm>

namespace kvod::store {
namespace {

constexpr std::string_view kReleased = "done";

std::string token_key() { return std::string(kMoveKeys) + "turn"; }

std::string value_in(const kv::Result& get_result) {
  return kv::first_found(get_result).value_or(Entry{}).value;
}

// For each page etcd walks its index to the end of the range, whatever the limit, and saves wait
// meanwhile. So the next pages are asked for in a range that is about sixteen times this page's.
std::string end_of_neighbors(const std::string& first, const std::string& last) {
  const std::size_t common = std::ranges::mismatch(first, last).in1 - first.begin();
  return past(std::string_view(last).substr(0, std::max<std::size_t>(common, 2) - 1));
}

}  // namespace

GroupState GroupState::read(GroupLink& link, std::uint32_t group, std::size_t groups) {
  kv::Transaction reads;
  kv::add_get(*reads.mutable_success(), std::string(kDeedKey));
  kv::add_get(*reads.mutable_success(), token_key());
  const kv::TransactionResult answer = link.look_up(reads);
  return {decode_deed(value_in(answer.responses(0)), group, groups), value_in(answer.responses(1))};
}

bool GroupState::is_taken() const { return !token.empty() && !token.ends_with(kReleased); }

// A deed changes only together with the token, so `seen` is still true once this has been written.
Turn::Turn(GroupLink& link, const GroupState& seen, std::uint64_t mover)
    : link_(link), group_(seen.deed.group), mover_(mover), token_(seen.token) {
  write({});
}

void Turn::write(kv::Operations operations) {
  write_under(fmt::format("mover {:x} {}", mover_, writes_++), std::move(operations));
}

// The token is not erased, or a late copy of the first write could land again.
void Turn::release() { write_under(fmt::format("mover {:x} {}", mover_, kReleased), {}); }

void Turn::write_under(std::string next, kv::Operations operations) {
  kv::Transaction request;
  kv::Transaction& swap = *request.add_success()->mutable_transaction();
  kv::require_value(swap, token_key(), token_);
  *swap.mutable_success() = std::move(operations);
  kv::add_write(*swap.mutable_success(), {token_key(), next});
  kv::add_get(*swap.mutable_failure(), token_key());
  const kv::TransactionResult answer = link_.commit(request);
  const kv::TransactionResult& result = answer.responses(0).transaction();
  // An earlier try may have landed unanswered.
  if (!result.succeeded() && value_in(result.responses(0)) != next) {
    throw TurnLost("another mover has taken over in group {} of the store", group_);
  }
  token_ = std::move(next);
}

kv::TransactionResult Turn::look_up(kv::Transaction& reads) {
  kv::add_get(*reads.mutable_success(), token_key());
  kv::TransactionResult answer = link_.look_up(reads);
  if (value_in(*answer.responses().rbegin()) != token_) {
    throw TurnLost("another mover has taken over in group {} of the store", group_);
  }
  return answer;
}

std::vector<Entry> Turn::read(std::span<const std::string> keys) {
  kv::Transaction reads;
  for (const std::string& key : keys) kv::add_get(*reads.mutable_success(), key);
  const kv::TransactionResult answer = look_up(reads);
  std::vector<Entry> entries;
  entries.reserve(keys.size());
  for (const std::string& key : keys) {
    entries.push_back({key, value_in(answer.responses(static_cast<int>(entries.size())))});
  }
  return entries;
}

void Turn::list(std::string from, const std::string& until, std::size_t page, const Visit& visit) {
  for (std::string end = until; from < until;) {
    kv::Transaction reads;
    kv::Range& range = kv::add_get(*reads.mutable_success(), from);
    range.set_range_end(end);
    range.set_limit(static_cast<std::int64_t>(page));
    range.set_keys_only(true);
    const kv::TransactionResult answer = look_up(reads);
    std::vector<std::string> keys;
    for (const kv::Pair& pair : answer.responses(0).range().kvs()) keys.push_back(pair.key());
    if (answer.responses(0).range().more()) {
      from = keys.back() + '\0';
      end = std::min(end, end_of_neighbors(keys.front(), keys.back()));
    } else {
      from = std::exchange(end, until);
    }
    if (!keys.empty()) visit(std::move(keys));
  }
}

}  // namespace kvod::store
