#include "service/store/etcd/kv_codec.h"

#include "service/store/etcd/connection.h"

namespace kvod::store {
namespace {

// Reads the fields of one JSON object. A field that is left unread would silently change what the
// request means, so they are counted.
class Fields {
 public:
  explicit Fields(const Json& object) : object_(object) {}

  const Json* find(const char* name) {
    const auto found = object_.find(name);
    if (found == object_.end()) return nullptr;
    ++taken_;
    return &*found;
  }
  std::string bytes(const char* name) {
    return find(name) != nullptr ? bytes_in(object_, name) : "";
  }
  std::int64_t number(const char* name) {
    const Json* field = find(name);
    if (field == nullptr) return 0;
    return field->is_string() ? std::stoll(field->get<std::string>()) : field->get<std::int64_t>();
  }
  template <typename Value>
  Value value(const char* name, const Value& usual) {
    const Json* field = find(name);
    return field != nullptr ? field->get<Value>() : usual;
  }
  bool are_all_taken() const { return taken_ == object_.size(); }

 private:
  const Json& object_;
  std::size_t taken_ = 0;
};

template <typename Message>
void translate(const Json& object, Message* out) {
  Fields in(object);
  take(in, *out);
  ensure(in.are_all_taken(), "kv.proto has every field of a transaction");
}

template <typename Message>
void translate_each(const Json* list, google::protobuf::RepeatedPtrField<Message>* out) {
  if (list == nullptr) return;
  for (const Json& object : *list) translate(object, out->Add());
}

void take_keys(Fields& in, auto& out) {
  out.set_key(in.bytes("key"));
  out.set_range_end(in.bytes("range_end"));
}

void take(Fields& in, kv::Erase& out) { take_keys(in, out); }

void take(Fields& in, kv::Range& out) {
  take_keys(in, out);
  out.set_limit(in.number("limit"));
  out.set_revision(in.number("revision"));
  out.set_keys_only(in.value("keys_only", false));
  out.set_count_only(in.value("count_only", false));
}

void take(Fields& in, kv::Put& out) {
  out.set_key(in.bytes("key"));
  out.set_value(in.bytes("value"));
  out.set_lease(in.number("lease"));
}

void take(Fields& in, kv::Condition& out) {
  take_keys(in, out);
  kv::Condition::Relation relation{};
  kv::Condition::Target target{};
  ensure(kv::Condition::Relation_Parse(in.value<std::string>("result", "EQUAL"), &relation) &&
             kv::Condition::Target_Parse(in.value<std::string>("target", ""), &target),
         "etcd knows the condition");
  out.set_result(relation);
  out.set_target(target);
  if (target == kv::Condition::MOD) out.set_mod_revision(in.number("mod_revision"));
  if (target == kv::Condition::VALUE) out.set_value(in.bytes("value"));
  if (target == kv::Condition::LEASE) out.set_lease(in.number("lease"));
}

void take(Fields& in, kv::Operation& out) {
  if (const Json* range = in.find("request_range")) translate(*range, out.mutable_range());
  if (const Json* pair = in.find("request_put")) translate(*pair, out.mutable_put());
  if (const Json* range = in.find("request_delete_range")) translate(*range, out.mutable_erase());
  if (const Json* inner = in.find("request_txn")) translate(*inner, out.mutable_transaction());
}

void take(Fields& in, kv::Transaction& out) {
  translate_each(in.find("compare"), out.mutable_compare());
  translate_each(in.find("success"), out.mutable_success());
  translate_each(in.find("failure"), out.mutable_failure());
}

void spell_number(Json& object, const char* name, auto number) {
  if (number != 0) object[name] = std::to_string(number);
}

Json spelled(const kv::RangeResult& result) {
  Json out = Json::object();
  for (const kv::Pair& pair : result.kvs()) {
    Json& entry = out["kvs"].emplace_back(Json::object());
    if (!pair.key().empty()) entry["key"] = base64(pair.key());
    if (!pair.value().empty()) entry["value"] = base64(pair.value());
    spell_number(entry, "create_revision", pair.create_revision());
    spell_number(entry, "mod_revision", pair.mod_revision());
    spell_number(entry, "version", pair.version());
    spell_number(entry, "lease", pair.lease());
  }
  if (result.more()) out["more"] = true;
  spell_number(out, "count", result.count());
  return out;
}

Json spelled(const kv::TransactionResult& result) {
  Json out = Json::object();
  if (result.succeeded()) out["succeeded"] = true;
  for (const kv::Result& each : result.responses()) {
    Json& response = out["responses"].emplace_back(Json::object());
    if (each.has_range()) {
      response["response_range"] = spelled(each.range());
    } else if (each.has_put()) {
      response["response_put"] = Json::object();
    } else if (each.has_erase()) {
      Json& erased = response["response_delete_range"] = Json::object();
      spell_number(erased, "deleted", each.erase().deleted());
    } else {
      response["response_txn"] = spelled(each.transaction());
    }
  }
  return out;
}

// etcd numbers the kinds of result as it does those of operation.
bool answers(const kv::TransactionResult& result, const kv::Transaction& request) {
  const auto fits = [](const kv::Result& outcome, const kv::Operation& asked) {
    return static_cast<int>(outcome.kind_case()) == static_cast<int>(asked.kind_case()) &&
           (!asked.has_transaction() || answers(outcome.transaction(), asked.transaction()));
  };
  return std::ranges::equal(result.responses(),
                            result.succeeded() ? request.success() : request.failure(), fits);
}

}  // namespace

kv::Transaction to_transaction(const Json& request) {
  kv::Transaction transaction;
  translate(request, &transaction);
  return transaction;
}

kv::TransactionResult parse_result(const std::string& message, const kv::Transaction& request) {
  kv::TransactionResult result;
  if (!result.ParseFromString(message) || !result.has_header() || !answers(result, request)) {
    throw Unanswered("an answer is not that of its transaction");
  }
  return result;
}

Json to_gateway_spelling(const kv::TransactionResult& result) {
  Json answer = spelled(result);
  Json& header = answer["header"] = Json::object();
  spell_number(header, "cluster_id", result.header().cluster_id());
  spell_number(header, "member_id", result.header().member_id());
  spell_number(header, "revision", result.header().revision());
  spell_number(header, "raft_term", result.header().raft_term());
  return answer;
}

}  // namespace kvod::store
