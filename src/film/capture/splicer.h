#pragma once

#include "film/recording/mends.h"

namespace kvod::capture {

// Says for each block of a recording in turn whether the finished title takes its mend.
class Splicer {
 public:
  using Look = std::function<recording::Versions(BlockIndex)>;

  Splicer(BlockIndex blocks, Look look) : blocks_(blocks), look_(std::move(look)) {}

  // For each block that has a mend, in order. At the first of a run it looks past the run's end.
  bool takes_the_mend(BlockIndex block) {
    if (block < run_until_) return block < taken_until_;
    std::vector<recording::Versions> run;
    std::optional<recording::Cursor> next;
    for (BlockIndex ahead = block; ahead < blocks_ && !next; ++ahead) {
      const recording::Versions versions = look_(ahead);
      if (versions.is_mended() && ahead == block + std::ssize(run)) {
        run.push_back(versions);
      } else if (versions.live && !versions.live->blank()) {
        next = versions.live;
      }
    }
    run_until_ = block + static_cast<BlockIndex>(run.size());
    const std::size_t taken = recording::mends_to_take(run, next);
    taken_until_ = block + static_cast<BlockIndex>(taken);
    // What is pushed past the title's end was on the air after it.
    if (taken_until_ < blocks_) {
      pushed_out_ += recording::pushed_out_by(std::span(run).first(taken));
    }
    return block < taken_until_;
  }

  // The pictures of the live edition that the mends so far have left no room for.
  FrameIndex pushed_out() const { return pushed_out_; }

 private:
  BlockIndex blocks_;
  Look look_;
  BlockIndex run_until_ = 0;
  BlockIndex taken_until_ = 0;
  FrameIndex pushed_out_ = 0;
};

}  // namespace kvod::capture
