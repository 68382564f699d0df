#pragma once

#include <string>

namespace kvod::store {

// A film of 4.0.0 in today's form, and any other as it is. Throws Error if it is damaged.
std::string upgrade_film(const std::string& value);

}  // namespace kvod::store
