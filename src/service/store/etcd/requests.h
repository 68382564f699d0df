#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/core/error.h"

// The spelling of etcd's JSON gateway: bytes are in base64, 64-bit numbers are strings, and a field
// that is zero, false or empty is left out.
namespace kvod::store {

using Json = nlohmann::json;

// What the members allow in one transaction. Each level of nesting counts against it.
inline constexpr std::size_t kMaxOperations = 1024;
inline constexpr std::size_t kMaxRequestBytes = 10 << 20;
// A request has room for such a value twice, as a condition and as a write, and for a poster.
inline constexpr std::size_t kMaxValueBytes = 4 << 20;

struct Entry {
  std::string key;
  std::string value;
  std::int64_t revision = 0;  // of its last change
};

std::string base64(std::string_view bytes);

Json one_key(std::string_view key);
Json keys_under(std::string_view prefix);
Json keys_between(std::string_view from, std::string_view until);

// The operations of a transaction.
Json get(Json range);
Json put(std::string_view key, std::string_view value, std::int64_t lease = 0);
Json erase(Json range);
Json when(std::vector<Json> conditions, std::vector<Json> then, std::vector<Json> otherwise = {});

// Holds if every key of the range last changed at `revision`; for 0, if there is no such key.
Json last_changed(Json range, std::int64_t revision);
Json exists(std::string_view key);
// Holds if the key has this value; for an empty one, if there is no such key.
Json has_value(std::string_view key, std::string_view value);

// The store no longer keeps the revision that was asked for.
class Compacted : public Error {
 public:
  using Error::Error;
};

// Throws Error if no member would answer otherwise, and Unanswered if another try may do.
[[noreturn]] void throw_refusal(unsigned http_status, std::string_view body);
[[noreturn]] void throw_refusal_by_code(int grpc_code, std::string_view reason);

// An answer, or one line of a stream, where a failure comes too late to set the status.
Json parse_answer(std::string_view body);

std::string bytes_in(const Json& object, const char* field);
std::uint64_t number_in(const Json& object, const char* field);
Entry entry_in(const Json& pair);
std::vector<Entry> entries_in(const Json& range_answer);

// What came of the operations get() and when().
std::optional<Entry> found(const Json& get_result);
bool held(const Json& when_result);
const Json& inner_results(const Json& when_result);

}  // namespace kvod::store
