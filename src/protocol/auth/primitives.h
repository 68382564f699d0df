#pragma once

#include <sodium.h>

#include <string>
#include <string_view>
#include <type_traits>

#include "base/core/bytes.h"
#include "base/core/error.h"

// libsodium, in this folder's types.
namespace kvod::auth {

inline void start_sodium() {
  static const bool started = sodium_init() >= 0;
  ensure(started, "libsodium starts");
}

inline ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

template <typename Layout>
  requires(std::is_trivially_copyable_v<Layout> && alignof(Layout) == 1)
ByteView layout_bytes(const Layout& layout) {
  return {reinterpret_cast<const std::uint8_t*>(&layout), sizeof layout};
}

template <std::size_t Size>
std::array<std::uint8_t, Size> keyed_hash(const Key& key, ByteView message) {
  std::array<std::uint8_t, Size> hash;
  crypto_generichash(hash.data(), Size, message.data(), message.size(), key.data(), key.size());
  return hash;
}

// Takes the same time wherever the two differ.
inline bool secrets_equal(ByteView a, ByteView b) {
  return a.size() == b.size() && sodium_memcmp(a.data(), b.data(), a.size()) == 0;
}

inline std::string to_hex(ByteView bytes) {
  std::string text(2 * bytes.size(), '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

}  // namespace kvod::auth
