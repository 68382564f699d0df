#pragma once

#include <string_view>

#include "base/core/protection.h"

namespace kvod::store {

// For a film that has yet to be listed.
std::string encode_protection(const Protection& protection);
Protection decode_protection(std::string_view bytes);  // throws Error

}  // namespace kvod::store
