#pragma once

#include <toml++/toml.h>

#include <string_view>

namespace kvod::lab {

// Applies one KEY=VALUE. KEY is a dotted path in which a number indexes a list, or with the list's
// length adds to it. VALUE is TOML, or else plain text. Throws UsageError.
void apply_setting(toml::table& document, std::string_view setting);

}  // namespace kvod::lab
