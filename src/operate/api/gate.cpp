#include "operate/api/gate.h"

#include <absl/strings/match.h>

#include <algorithm>

namespace kvod::api {

void Gate::learn(Time asked, const std::vector<ApiKey>& keys) {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Holder> earlier = std::exchange(by_hash_, {});
  for (const ApiKey& key : keys) by_hash_[key.hash] = {key, earlier[key.hash].allowance};
  known_until_ = asked + kKeysStandFor;
}

bool Gate::knows_keys(Time now) const {
  const std::scoped_lock lock(mutex_);
  return now < known_until_;
}

bool Gate::has_a_key_for(const std::string& scope) const {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(
      by_hash_, [&](const auto& each) { return each.second.key.scopes.contains(scope); });
}

std::string Gate::admit(Time now, const Request& request, const std::string& scope) {
  const std::string bearer = "Bearer ";
  if (!request.is_private) {
    throw Problem(Status::kForbidden,
                  "a key is taken from another machine only by HTTPS, which takes a certificate");
  }
  if (!absl::StartsWithIgnoreCase(request.authorization, bearer)) {
    throw Problem(Status::kUnauthorized, "this needs the header Authorization: Bearer KEY");
  }
  const std::string hash = ApiKey::hash_of(request.authorization.substr(bearer.size()));
  const std::scoped_lock lock(mutex_);
  if (now >= known_until_) {
    throw Problem(Status::kUnavailable, "the store does not answer, so no key can be checked");
  }
  const auto found = by_hash_.find(hash);
  if (found == by_hash_.end()) {
    throw Problem(Status::kUnauthorized, "the key is unknown or revoked");
  }
  auto& [key, allowance] = found->second;
  if (!key.scopes.contains(scope)) {
    throw Problem(Status::kForbidden, "the key {} lacks the scope {}", key.name, scope);
  }
  if (now < allowance.open_at()) {
    throw Problem(Status::kTooMany, "a key may make {} requests a second", kRequestsPerSecond);
  }
  allowance.spend(now, 1);
  return key.name;
}

}  // namespace kvod::api
