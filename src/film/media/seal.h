#pragma once

#include "protocol/wire/block.h"

// A block is sealed once, whole, with AES-256-GCM. Its name is the nonce and the associated data,
// so it opens only as the block that it was made to be. Safe to call from any thread.
namespace kvod::media {

inline constexpr std::size_t kMaxPlaintextBytes = wire::kMaxBlockBytes - wire::kTagBytes;

// A key must never seal two different plaintexts under one name.
wire::BlockRef seal(const Key& key, wire::BlockName name, ByteView plaintext);

// The same for a plaintext that comes in pieces. A thread may not seal or open another meanwhile.
class Sealer {
 public:
  Sealer(const Key& key, wire::BlockName name, std::size_t plaintext_bytes);

  void add(ByteView plaintext);
  wire::BlockRef finish() &&;

 private:
  std::span<std::uint8_t> take_room(std::size_t most);

  std::shared_ptr<wire::Block> block_;
  std::size_t plaintext_left_;
  std::size_t next_slot_ = 0;
  std::span<std::uint8_t> room_;  // what is left of the packet before that
};

// False if the block is not whole or not authentic. Reusing `plaintext` saves an allocation.
[[nodiscard]] bool unseal(const Key& key, const wire::Block& block, Bytes& plaintext);

}  // namespace kvod::media
