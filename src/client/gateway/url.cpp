#include "client/gateway/url.h"

#include <boost/url/src.hpp>

namespace kvod::gateway {

std::optional<Url> Url::parse(std::string_view text) {
  const auto parsed = boost::urls::parse_uri_reference(text);
  if (!parsed) return std::nullopt;
  Url url{parsed->path()};
  // Boost 1.81 aborts when it comes to a last parameter that is empty. Its parser for a query alone
  // reads past the end, so what is left is parsed as a URL again.
  std::string query = "?" + std::string(parsed->encoded_query());
  while (query.ends_with('&')) query.pop_back();
  if (query == "?") return url;
  const boost::urls::url_view trimmed(query);
  for (const auto& parameter : trimmed.params()) url.query[parameter.key] = parameter.value;
  return url;
}

std::string Url::parameter(const std::string& name) const {
  const auto found = query.find(name);
  return found == query.end() ? "" : found->second;
}

}  // namespace kvod::gateway
