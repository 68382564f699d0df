#include "gateway/url.h"

#include <boost/url/src.hpp>

namespace kvod::gateway {

std::optional<Url> Url::parse(std::string_view text) {
  const auto parsed = boost::urls::parse_uri_reference(text);
  if (!parsed) return std::nullopt;
  Url url{parsed->path()};
  // Boost 1.81 aborts when it comes to a last parameter that is empty.
  std::string_view query = parsed->encoded_query();
  while (query.ends_with('&')) query.remove_suffix(1);
  if (query.empty()) return url;
  for (const auto& parameter : boost::urls::params_view(query)) {
    url.query[parameter.key] = parameter.value;
  }
  return url;
}

std::string Url::parameter(const std::string& name) const {
  const auto found = query.find(name);
  return found == query.end() ? "" : found->second;
}

}  // namespace kvod::gateway
