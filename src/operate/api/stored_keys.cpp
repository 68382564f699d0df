#include "operate/api/stored_keys.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "service/store/format/values.h"

namespace kvod::api {
namespace {

constexpr std::string_view kFolder = "api-key/";
constexpr std::size_t kMostNameBytes = 64;

// A name goes into logs and refusals as it is.
std::string key_for(const std::string& name) {
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  if (name.empty() || name.size() > kMostNameBytes || !std::ranges::all_of(name, is_plain)) {
    throw UsageError("a key's name has 1 to {} letters, digits, - and _", kMostNameBytes);
  }
  return std::string(kFolder) + name;
}

ApiKey decode_key(const store::Entry& entry) {
  const auto stored = store::Json::parse(store::decode_attachment(entry.value));
  return {entry.key.substr(kFolder.size()), stored.at("scopes"), stored.at("hash"),
          store::Date(store::Date::duration(stored.at("added").get<std::int64_t>()))};
}

}  // namespace

std::string add_key(store::Client& client, const std::string& name,
                    const std::set<std::string>& scopes) {
  const std::string key = key_for(name);
  for (const std::string& scope : scopes) {
    if (std::ranges::count(kScopes, scope) > 0) continue;
    throw UsageError("{} is not one of the scopes: {}", scope, fmt::join(kScopes, ", "));
  }
  if (list_keys(client).size() >= kMostKeys) throw Error("there are {} keys already", kMostKeys);
  std::string secret = ApiKey::draw_secret();
  const store::Json described{{"scopes", scopes},
                              {"hash", ApiKey::hash_of(secret)},
                              {"added", store::date_now().time_since_epoch().count()}};
  const std::string value = store::encode_attachment(described.dump());
  client.commit({store::when({store::has_value(key, "")}, {store::put(key, value)})});
  // A request that was repeated finds its own work, so the condition's outcome says too little.
  if (client.read(key).value_or(store::Entry{}).value != value) {
    throw Error("there is a key named {} already", name);
  }
  return secret;
}

// A value that cannot be read locks out only its own holder.
std::vector<ApiKey> list_keys(store::Client& client) {
  std::vector<ApiKey> keys;
  for (const store::Entry& entry : client.read_all(store::keys_under(kFolder))) {
    try {
      keys.push_back(decode_key(entry));
    } catch (const Error& error) {
      spdlog::error("store: {}: {}", entry.key, error.what());
    }
  }
  return keys;
}

void revoke_key(store::Client& client, const std::string& name) {
  const std::string key = key_for(name);
  const std::optional<store::Entry> stored = client.read(key);
  if (!stored) throw Error("there is no key named {}", name);
  client.commit(
      {store::when({store::has_value(key, stored->value)}, {store::erase(store::one_key(key))})});
}

}  // namespace kvod::api
