#include "service/store/etcd/requests.h"

#include <absl/strings/escaping.h>

#include "service/store/etcd/connection.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

// The gRPC status codes after which no member would answer otherwise.
constexpr int kInvalidArgument = 3;
constexpr int kOutOfRange = 11;

constexpr std::size_t kMostQuoted = 200;

}  // namespace

std::string base64(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

Json one_key(std::string_view key) { return {{"key", base64(key)}}; }

Json keys_under(std::string_view prefix) {
  std::string end(prefix);
  ++end.back();
  return keys_between(prefix, end);
}

Json keys_between(std::string_view from, std::string_view until) {
  return {{"key", base64(from)}, {"range_end", base64(until)}};
}

Json get(Json range) { return {{"request_range", std::move(range)}}; }

Json put(std::string_view key, std::string_view value, std::int64_t lease) {
  Json pair = one_key(key);
  pair["value"] = base64(toggle_key_mark(key, value));
  if (lease != 0) pair["lease"] = std::to_string(lease);
  return {{"request_put", std::move(pair)}};
}

Json erase(Json range) { return {{"request_delete_range", std::move(range)}}; }

Json when(std::vector<Json> conditions, std::vector<Json> then, std::vector<Json> otherwise) {
  return {{"request_txn",
           {{"compare", std::move(conditions)},
            {"success", std::move(then)},
            {"failure", std::move(otherwise)}}}};
}

Json last_changed(Json range, std::int64_t revision) {
  range["target"] = "MOD";
  range["mod_revision"] = std::to_string(revision);
  return range;
}

Json exists(std::string_view key) {
  Json condition = last_changed(one_key(key), 0);
  condition["result"] = "GREATER";
  return condition;
}

Json has_value(std::string_view key, std::string_view value) {
  if (value.empty()) return last_changed(one_key(key), 0);
  Json condition = one_key(key);
  condition["target"] = "VALUE";
  condition["value"] = base64(toggle_key_mark(key, value));
  return condition;
}

void throw_refusal(unsigned http_status, std::string_view body) {
  Json answer = Json::parse(body, nullptr, false);
  if (!answer.is_object()) answer = Json::object();
  const std::string reason =
      answer["message"].is_string()
          ? answer["message"].get<std::string>()
          : fmt::format("HTTP status {}: {}", http_status,
                        absl::CEscape(std::string(body.substr(0, kMostQuoted))));
  throw_refusal_by_code(answer["code"].is_number_integer() ? answer["code"].get<int>() : 0, reason);
}

void throw_refusal_by_code(int grpc_code, std::string_view reason) {
  if (reason.ends_with("has been compacted")) throw Compacted("the store refused: {}", reason);
  // Its code is also that of a member that is only busy.
  const bool is_too_large = reason.find("message larger than max") != std::string_view::npos;
  if (grpc_code == kInvalidArgument || grpc_code == kOutOfRange || is_too_large) {
    throw Error("the store refused: {}", reason);
  }
  throw Unanswered("{}", reason);
}

Json parse_answer(std::string_view body) {
  Json answer = Json::parse(body, nullptr, false);
  if (!answer.is_object()) throw Unanswered("an answer is not a JSON object");
  if (answer.contains("error")) throw_refusal(200, body);
  return answer;
}

std::string bytes_in(const Json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes)) {
    throw Error("the store sent a {} that is not in base64", field);
  }
  return bytes;
}

std::uint64_t number_in(const Json& object, const char* field) {
  return std::stoull(object.value(field, "0"));
}

Entry entry_in(const Json& pair) {
  std::string key = bytes_in(pair, "key");
  std::string value = toggle_key_mark(key, bytes_in(pair, "value"));
  return {std::move(key), std::move(value),
          static_cast<std::int64_t>(number_in(pair, "mod_revision"))};
}

std::vector<Entry> entries_in(const Json& range_answer) {
  std::vector<Entry> entries;
  if (const auto pairs = range_answer.find("kvs"); pairs != range_answer.end()) {
    for (const Json& pair : *pairs) entries.push_back(entry_in(pair));
  }
  return entries;
}

std::optional<Entry> found(const Json& get_result) {
  std::vector<Entry> entries = entries_in(get_result.at("response_range"));
  if (entries.empty()) return std::nullopt;
  return std::move(entries.front());
}

bool held(const Json& when_result) {
  return when_result.at("response_txn").value("succeeded", false);
}

const Json& inner_results(const Json& when_result) {
  return when_result.at("response_txn").at("responses");
}

}  // namespace kvod::store
