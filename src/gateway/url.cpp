#include "gateway/url.h"

#include <boost/url/src.hpp>

namespace kvod::gateway {

std::optional<Url> Url::parse(std::string_view text) {
  const auto parsed = boost::urls::parse_uri_reference(text);
  if (!parsed) return std::nullopt;
  Url url{parsed->path()};
  for (const auto& parameter : parsed->params()) url.query[parameter.key] = parameter.value;
  return url;
}

std::string Url::parameter(const std::string& name) const {
  const auto found = query.find(name);
  return found == query.end() ? "" : found->second;
}

}  // namespace kvod::gateway
