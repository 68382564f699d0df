#include "client/gateway/url.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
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

// Browsers, players and proxies leave these bare in a path or a query, though RFC 3986 has no place
// for them there.
std::string with_bare_marks_escaped(std::string_view text) {
  constexpr std::string_view kMarks = R"("<>[\]^`{|})";
  const std::size_t slash = text.find('/');
  const bool has_host = slash != text.npos && text.substr(slash).starts_with("//");
  const std::size_t path = has_host ? text.find_first_of("/?", slash + 2) : slash;
  std::string escaped(text.substr(0, path));
  for (const char letter : text.substr(escaped.size())) {
    const auto byte = static_cast<unsigned char>(letter);
    const bool is_of_utf8 = byte >= 0x80 && byte <= 0xF4;
    if (is_of_utf8 || kMarks.find(letter) != kMarks.npos) {
      escaped += fmt::format("%{:02X}", byte);
    } else {
      escaped += letter;
    }
  }
  return escaped;
}

}  // namespace

std::optional<Url> Url::parse(std::string_view given) {
  const std::string text = with_bare_marks_escaped(given);
  UriUriA uri;
  if (text.empty() ||
      uriParseSingleUriExA(&uri, text.data(), text.data() + text.size(), nullptr) != URI_SUCCESS) {
    return std::nullopt;
  }
  const absl::Cleanup free_uri = [&uri] { uriFreeUriMembersA(&uri); };
  Url url{.query = parameters_in(uri.query)};
  for (const UriPathSegmentA* part = uri.pathHead; part != nullptr; part = part->next) {
    url.path += '/' + url.segments.emplace_back(unescape(part->text));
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
