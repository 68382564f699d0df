#include "service/store/etcd/operations.h"

#include "service/store/format/values.h"

namespace kvod::store::kv {

Range& add_get(Operations& to, const std::string& key) {
  Range& range = *to.Add()->mutable_range();
  range.set_key(key);
  return range;
}

void add_write(Operations& to, const Entry& entry) {
  if (entry.value.empty()) return to.Add()->mutable_erase()->set_key(entry.key);
  Put& put = *to.Add()->mutable_put();
  put.set_key(entry.key);
  put.set_value(toggle_key_mark(entry.key, entry.value));
}

Condition& require_last_changed(Transaction& to, const std::string& key, std::int64_t revision) {
  Condition& condition = *to.add_compare();
  condition.set_key(key);
  condition.set_target(Condition::MOD);
  condition.set_mod_revision(revision);
  return condition;
}

void require_present(Transaction& to, const std::string& key) {
  require_last_changed(to, key, 0).set_result(Condition::GREATER);
}

void require_value(Transaction& to, const std::string& key, std::string_view value) {
  Condition& condition = require_last_changed(to, key, 0);
  if (value.empty()) return;
  condition.set_target(Condition::VALUE);
  condition.set_value(toggle_key_mark(key, value));
}

std::optional<Entry> first_found(const Result& get_result) {
  if (get_result.range().kvs().empty()) return std::nullopt;
  const Pair& pair = get_result.range().kvs(0);
  return Entry{pair.key(), toggle_key_mark(pair.key(), pair.value()), pair.mod_revision()};
}

}  // namespace kvod::store::kv
