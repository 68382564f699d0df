#pragma once

#include <string>

namespace kvod::store {

// A viewing of 3.0.0 or earlier in today's form, and any other as it is. Throws Error if it is
// damaged.
std::string upgrade_viewing(const std::string& value);

}  // namespace kvod::store
