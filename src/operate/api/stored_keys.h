#pragma once

#include <vector>

#include "operate/api/api_key.h"
#include "service/store/etcd/client.h"

// The API's keys in the store. They are in no backup, so no restore brings a revoked one back.
// Every call throws Error.
namespace kvod::api {

inline constexpr std::size_t kMostKeys = 256;
// An API node reads them so often. A new key works at all of them after twice this.
inline constexpr Duration kReadKeysEvery = std::chrono::milliseconds(250);

// Returns the secret, which is kept nowhere.
std::string add_key(store::Client& client, const std::string& name,
                    const std::set<std::string>& scopes);
std::vector<ApiKey> list_keys(store::Client& client);
void revoke_key(store::Client& client, const std::string& name);

}  // namespace kvod::api
