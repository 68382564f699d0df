#pragma once

#include "base/core/title.h"
#include "protocol/wire/block.h"

// A block is sealed once, whole, with AES-256-GCM. Its name is the nonce and the associated data,
// so it opens only as the block that it was made to be. Safe to call from any thread.
namespace kvod::media {

inline constexpr std::size_t kMaxPlaintextBytes = wire::kMaxBlockBytes - wire::kTagBytes;

// Recorders may crash, and two may cut the same block differently. So each block of a live edition
// is sealed under a key of its own, which follows from the title's and a salt after the tag.
enum class Sealing : std::uint8_t { kByName, kSalted };
using Salt = std::array<std::uint8_t, 16>;

inline Sealing sealing_of(const Title& title) {
  return title.timeline.extent.live_since ? Sealing::kSalted : Sealing::kByName;
}
Salt draw_salt();

// A key must never seal two different plaintexts under one name and salt.
wire::BlockRef seal(const Key& key, wire::BlockName name, ByteView plaintext,
                    const std::optional<Salt>& salt = {});

// The same for a plaintext that comes in pieces. A thread may not seal or open another meanwhile.
class Sealer {
 public:
  Sealer(const Key& key, wire::BlockName name, std::size_t plaintext_bytes,
         const std::optional<Salt>& salt = {});

  void add(ByteView plaintext);
  wire::BlockRef finish() &&;

 private:
  std::span<std::uint8_t> take_room(std::size_t most);

  std::shared_ptr<wire::Block> block_;
  std::size_t plaintext_left_;
  std::optional<Salt> salt_;
  std::size_t next_slot_ = 0;
  std::span<std::uint8_t> room_;  // what is left of the packet before that
};

// False if the block is not whole or not authentic. Reusing `plaintext` saves an allocation.
[[nodiscard]] bool unseal(const Key& key, const wire::Block& block, Bytes& plaintext,
                          Sealing sealing = Sealing::kByName);
[[nodiscard]] inline bool unseal(const Title& title, const wire::Block& block, Bytes& plaintext) {
  return unseal(title.key, block, plaintext, sealing_of(title));
}

}  // namespace kvod::media
