#pragma once

#include <string_view>

#include "service/store/etcd/kv.pb.h"
#include "service/store/etcd/requests.h"

// What requests.h spells in JSON, written straight into gRPC's messages. Saves go this way, as a
// tree of JSON costs a node several times what the save itself does.
namespace kvod::store::kv {

using Operations = google::protobuf::RepeatedPtrField<Operation>;

Range& add_get(Operations& to, const std::string& key);
// Erases the key if the value is empty.
void add_write(Operations& to, const Entry& entry);

// These add a condition, as last_changed(), exists() and has_value() make one.
Condition& require_last_changed(Transaction& to, const std::string& key, std::int64_t revision);
void require_present(Transaction& to, const std::string& key);
void require_value(Transaction& to, const std::string& key, std::string_view value);

std::optional<Entry> first_found(const Result& get_result);

}  // namespace kvod::store::kv
