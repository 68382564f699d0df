#pragma once

#include <optional>

#include "base/core/bytes.h"

// For a recorder's files. A seal hides them, and shows any damage.
namespace kvod::capture {

inline constexpr std::size_t kSealBytes = 40;

Bytes seal(const Key& key, ByteView plain);
std::optional<Bytes> unseal(const Key& key, ByteView sealed);

}  // namespace kvod::capture
