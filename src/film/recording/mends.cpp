#include "film/recording/mends.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/core/error.h"

namespace kvod::recording {

bool has_more(const Cursor& one, const Cursor& other) {
  const auto lack = [](const Cursor& cursor) {
    return std::tuple(cursor.blank(), cursor.blank() ? 0 : cursor.missing(), cursor.flawed());
  };
  return !one.blank() && lack(one) < lack(other);
}

Request mend_for(BlockIndex block, Chunk chunk) {
  Request request;
  request.set_kind(Request::MEND);
  request.set_block(block);
  *request.mutable_chunk() = std::move(chunk);
  return request;
}

Request MendCopier::request() const {
  Request request;
  request.set_kind(Request::NTH_MEND);
  request.set_block(copied_);
  return request;
}

bool MendCopier::hear(const Reply& reply, const std::function<void(const Request&)>& keep) {
  // It may be another file, whose mends are in another order.
  if (std::exchange(incarnation_, reply.ballot()) != reply.ballot() && copied_ > 0) {
    copied_ = 0;
    return true;
  }
  if (reply.verdict() != Reply::GRANTED) return false;
  if (reply.has_mend()) keep(mend_for(reply.mended_block(), reply.mend()));
  ++copied_;
  return true;
}

std::size_t mends_to_take(std::span<const Versions> run, const std::optional<Cursor>& next) {
  std::set<std::uint64_t> shown;
  bool differs_only_in_sound = true;
  for (const auto& [live, mend] : run) {
    ensure(mend.has_value(), "each block of a run has a mend");
    if (live) shown.insert(live->pictures().begin(), live->pictures().end());
    differs_only_in_sound &= live && std::ranges::equal(live->pictures(), mend->pictures());
  }
  if (differs_only_in_sound) return run.size();

  std::size_t count = 0;
  bool adds_a_picture = false;
  for (const Versions& block : run) {
    const auto& pictures = block.mend->pictures();
    const auto repeats = next && !next->pictures().empty()
                             ? std::ranges::find(pictures, next->pictures(0))
                             : pictures.end();
    adds_a_picture |= std::any_of(pictures.begin(), repeats,
                                  [&](std::uint64_t picture) { return !shown.contains(picture); });
    count += repeats == pictures.begin() && !pictures.empty() ? 0 : 1;
    if (repeats != pictures.end()) break;
  }
  return adds_a_picture ? count : 0;
}

FrameIndex pushed_out_by(std::span<const Versions> run) {
  // A picture that one path has damaged has another hash, but the same time.
  if (run.empty() || !run.back().live ||
      run.back().live->last_pts() == run.back().mend->last_pts()) {
    return 0;
  }
  std::set<std::uint64_t> mended;
  for (const Versions& block : run) {
    mended.insert(block.mend->pictures().begin(), block.mend->pictures().end());
  }
  FrameIndex since_a_mended_one = 0;
  for (const Versions& block : run) {
    if (!block.live) continue;
    for (const std::uint64_t picture : block.live->pictures()) {
      since_a_mended_one = mended.contains(picture) ? 0 : since_a_mended_one + 1;
    }
  }
  return since_a_mended_one;
}

}  // namespace kvod::recording
