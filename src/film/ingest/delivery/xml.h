#pragma once

#include <pugixml.hpp>
#include <string_view>

namespace kvod::ingest {

// In the encoding that the text declares. As in browsers, Latin-1 is taken for Windows-1252, which
// has quotes and dashes where Latin-1 has control characters.
pugi::xml_parse_result load_xml(pugi::xml_document& document, std::string_view text);

}  // namespace kvod::ingest
