#include "client/gateway/pass.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "protocol/auth/primitives.h"

namespace kvod::gateway {
namespace {

Key seal_of(const Pass& pass) {
  return auth::keyed_hash<sizeof(Key)>(pass.token.signature,
                                       auth::bytes_of("pass" + pass.grant + pass.begun_under));
}

}  // namespace

std::optional<Key> billing_key_of(const auth::Token& token, const auth::Keys& keys) {
  for (const Key& key : keys.billing.all()) {
    if (auth::secrets_equal(token.signature, auth::Token::issue(key, token.claim).signature)) {
      return key;
    }
  }
  return std::nullopt;
}

// While the billing key is being changed, the access nodes may have only the token's own.
auth::Token gateways_copy(const auth::Token& token, const auth::Keys& keys) {
  const std::optional<Key> key = billing_key_of(token, keys);
  if (!key) return token;
  auth::Terms terms = token.claim.terms.value_or(auth::Terms{});
  terms.is_gateways = true;
  return auth::Token::issue(*key, {token.claim.subscriber, token.claim.expires, std::move(terms)});
}

std::optional<Pass> Pass::parse(std::string_view text, const auth::Keys& keys) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(std::string(text), absl::MaxSplits('.', 1));
  const auto sealed = auth::Token::parse(parts.first);
  if (text.ends_with('.')) return std::nullopt;
  const std::pair<std::string, std::string> rest =
      absl::StrSplit(parts.second, absl::MaxSplits('.', 1));
  std::string grant;
  std::string mark;
  if (!sealed || !absl::WebSafeBase64Unescape(rest.first, &grant) ||
      !absl::WebSafeBase64Unescape(rest.second, &mark)) {
    return std::nullopt;
  }
  for (const Key& key : keys.billing.all()) {
    Pass pass{auth::Token::issue(key, sealed->claim), grant, mark};
    if (auth::secrets_equal(seal_of(pass), sealed->signature)) return pass;
  }
  return std::nullopt;
}

// The claim is laid out as in a token, with the seal in the signature's place.
std::string Pass::to_string() const {
  return auth::Token{token.claim, seal_of(*this)}.to_string() + '.' +
         absl::WebSafeBase64Escape(grant) +
         (begun_under.empty() ? "" : '.' + absl::WebSafeBase64Escape(begun_under));
}

std::string Pass::mark_of(const std::optional<Protection>& protection,
                          const auth::Keys& keys) const {
  std::string named = "begun under" + grant;
  if (protection) {
    named += protection->scheme_name();
    for (const ContentKey& key : protection->keys) {
      for (const Uuid& part : {key.id, key.secret, key.constant_iv}) {
        named.append(part.begin(), part.end());
      }
    }
  }
  const auto mark = auth::keyed_hash<16>(billing_key_of(token, keys).value_or(keys.billing.current),
                                         auth::bytes_of(named));
  return {mark.begin(), mark.end()};
}

}  // namespace kvod::gateway
