#pragma once

#include <functional>
#include <optional>
#include <span>

#include "base/core/ids.h"
#include "film/recording/recording.pb.h"

// A chunk that viewers may have been shown never changes. So a recorder that has more of a block
// leaves a mend beside it, and the finished title is made of both. None of this does I/O. See
// journal/a-gap-is-mended.md.
namespace kvod::recording {

// Whether the first has more of its block than the second.
bool has_more(const Cursor& one, const Cursor& other);

Request mend_for(BlockIndex block, Chunk chunk);

// Goes through the mends of another log, each once.
class MendCopier {
 public:
  Request request() const;
  // Gives `keep` the request that copies the mend, if there is one. Returns whether to ask again.
  bool hear(const Reply& reply, const std::function<void(const Request&)>& keep);

 private:
  std::uint64_t incarnation_ = 0;  // of that log
  BlockIndex copied_ = 0;
};

// What the servers have of one block.
struct Versions {
  std::optional<Cursor> live;
  std::optional<Cursor> mend;

  bool is_mended() const { return mend && (!live || mend->is_behind() || has_more(*mend, *live)); }
};

// How many of a run of mended blocks the finished title takes, from the first on. `next` is the
// first live block after them that has a picture, if there is one. A feed that was only held up
// is all in the live edition, after a gap, and its mends would show those pictures twice.
std::size_t mends_to_take(std::span<const Versions> run, const std::optional<Cursor>& next);

// How many of the live edition's pictures are lost where a run of mends ends behind that edition.
FrameIndex pushed_out_by(std::span<const Versions> run);

}  // namespace kvod::recording
