#include "film/ingest/delivery/xml.h"

#include <absl/strings/match.h>
#include <unicode/unistr.h>

namespace kvod::ingest {

// pugixml knows only Unicode's encodings and Latin-1, and takes any other for UTF-8.
pugi::xml_parse_result load_xml(pugi::xml_document& document, std::string_view text) {
  const pugi::xml_parse_result parsed =
      document.load_buffer(text.data(), text.size(), pugi::parse_default | pugi::parse_declaration);
  const pugi::xml_node first = document.first_child();
  std::string encoding =
      first.type() == pugi::node_declaration ? first.attribute("encoding").value() : "";
  if (parsed.encoding == pugi::encoding_latin1) encoding = "windows-1252";
  if (!parsed || encoding.empty() || absl::StartsWithIgnoreCase(encoding, "utf")) return parsed;
  const icu::UnicodeString decoded(text.data(), static_cast<std::int32_t>(text.size()),
                                   encoding.c_str());
  if (decoded.isBogus()) return parsed;
  std::string utf8;
  decoded.toUTF8String(utf8);
  return document.load_buffer(utf8.data(), utf8.size(), pugi::parse_default, pugi::encoding_utf8);
}

}  // namespace kvod::ingest
