#pragma once

#include <absl/container/inlined_vector.h>
#include <sodium.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/core/error.h"
#include "base/core/key_ring.h"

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

inline constexpr std::size_t kMacBytes = 16;
using Macs = absl::InlinedVector<std::uint8_t, 2 * kMacBytes>;

// One for each key, end to end.
inline Macs macs_of(const KeyRing& keys, ByteView message) {
  Macs macs;
  const auto append = [&](const Key& key) {
    std::ranges::copy(keyed_hash<kMacBytes>(key, message), std::back_inserter(macs));
  };
  append(keys.current);
  if (keys.previous) append(*keys.previous);
  return macs;
}

// Whether whoever made `theirs` with `macs_of` shares a key with us.
inline bool any_mac_holds(const KeyRing& keys, ByteView message, ByteView theirs) {
  if (theirs.size() != kMacBytes && theirs.size() != 2 * kMacBytes) return false;
  const Macs ours = macs_of(keys, message);
  for (std::size_t our = 0; our < ours.size(); our += kMacBytes) {
    const ByteView mac = ByteView(ours).subspan(our, kMacBytes);
    if (secrets_equal(mac, theirs.first(kMacBytes)) || secrets_equal(mac, theirs.last(kMacBytes))) {
      return true;
    }
  }
  return false;
}

inline std::string to_hex(ByteView bytes) {
  std::string text(2 * bytes.size(), '\0');
  sodium_bin2hex(text.data(), text.size() + 1, bytes.data(), bytes.size());
  return text;
}

}  // namespace kvod::auth
