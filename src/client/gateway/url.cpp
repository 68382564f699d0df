#include "client/gateway/url.h"

#include <absl/cleanup/cleanup.h>
#include <uriparser/Uri.h>

#include "client/settop/remote.h"

namespace kvod::gateway {
namespace {

std::string unescape(UriTextRangeA range) {
  std::string text(range.first, range.afterLast);
  text.resize(uriUnescapeInPlaceA(text.data()) - text.data());
  return text;
}

std::map<std::string, std::string> parameters_in(UriTextRangeA query) {
  UriQueryListA* list = nullptr;
  if (uriDissectQueryMallocA(&list, nullptr, query.first, query.afterLast) != URI_SUCCESS) {
    return {};
  }
  const absl::Cleanup free_list = [list] { uriFreeQueryListA(list); };
  std::map<std::string, std::string> parameters;
  for (const UriQueryListA* item = list; item != nullptr; item = item->next) {
    parameters[item->key] = item->value != nullptr ? item->value : "";
  }
  return parameters;
}

}  // namespace

std::optional<Url> Url::parse(std::string_view text) {
  UriUriA uri;
  if (text.empty() ||
      uriParseSingleUriExA(&uri, text.data(), text.data() + text.size(), nullptr) != URI_SUCCESS) {
    return std::nullopt;
  }
  const absl::Cleanup free_uri = [&uri] { uriFreeUriMembersA(&uri); };
  Url url{.query = parameters_in(uri.query)};
  for (const UriPathSegmentA* part = uri.pathHead; part != nullptr; part = part->next) {
    url.path += '/' + unescape(part->text);
  }
  if (url.path.empty()) url.path = "/";
  return url;
}

std::string Url::parameter(const std::string& name) const {
  const auto found = query.find(name);
  return found == query.end() ? "" : found->second;
}

std::optional<Cue> Cue::of(const Url& url) {
  const std::string text = url.parameter("start");
  const Cue cue{url.query.contains("start"), settop::parse_clock(text), text == "live"};
  return !cue.is_given || cue.time || cue.is_live || text == "saved" ? std::optional(cue)
                                                                     : std::nullopt;
}

}  // namespace kvod::gateway
