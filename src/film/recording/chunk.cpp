#include "film/recording/chunk.h"

#include "film/media/seal.h"

namespace kvod::recording {

Chunk seal_chunk(const Key& key, TitleId title, BlockIndex block, ByteView play, ByteView scan) {
  const auto seal = [&](wire::Track track, ByteView plaintext, Chunk::Track& out) {
    const wire::BlockRef sealed =
        media::seal(key, {title, track, block}, plaintext, media::draw_salt());
    out.set_bytes(sealed->shape().bytes);
    out.set_datagrams(sealed->datagrams().data(), sealed->datagrams().size());
  };
  Chunk chunk;
  seal(wire::Track::kPlay, play, *chunk.mutable_play());
  seal(wire::Track::kScan, scan, *chunk.mutable_scan());
  return chunk;
}

wire::BlockRef block_in(const Chunk& chunk, const wire::BlockName& name) {
  const Chunk::Track& track = name.track == wire::Track::kPlay ? chunk.play() : chunk.scan();
  const wire::Shape shape{track.bytes()};
  if (shape.bytes == 0 || shape.bytes > wire::kMaxBlockBytes ||
      track.datagrams().size() != shape.packets() * shape.datagram()) {
    return nullptr;
  }
  auto block = std::make_shared<wire::Block>(wire::Block::Blank(), name, shape);
  std::ranges::copy(track.datagrams(), block->datagrams().begin());
  const std::optional<wire::PacketHeader> header = wire::read_header(block->datagram(0));
  return header && header->block == name ? block : nullptr;
}

}  // namespace kvod::recording
