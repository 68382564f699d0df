#pragma once

#include "protocol/wire/block.h"

// A block is sealed once, whole, with AES-256-GCM. Its name is the nonce and the associated data,
// so it opens only as the block that it was made to be. Safe to call from any thread.
namespace kvod::media {

inline constexpr std::size_t kMaxPlaintextBytes = wire::kMaxBlockBytes - wire::kTagBytes;

// A key must never seal two different plaintexts under one name.
wire::BlockRef seal(const Key& key, wire::BlockName name, ByteView plaintext);

// False if the block is not whole or not authentic. Reusing `plaintext` saves an allocation.
[[nodiscard]] bool unseal(const Key& key, const wire::Block& block, Bytes& plaintext);

}  // namespace kvod::media
