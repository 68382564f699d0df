#include "client/box/client_buffer.h"

#include <algorithm>

#include "service/sharing/access_policy.h"

namespace kvod::box {
namespace {

// While a command waits, the picture must be able to go on and the new one to start.
constexpr BlockIndex kPlayheadBlocks = 3;
constexpr BlockIndex kTargetBlocks = 2;

// A key frame is charged as half a block, or as the most film that ingest lets it take.
constexpr Seconds kLargestPicture = 0.24;

}  // namespace

ClientBuffer::ClientBuffer(const Timeline& timeline, Seconds budget)
    : block_length_(timeline.block_length()),
      budget_(budget),
      window_(static_cast<BlockIndex>(budget / block_length_)),
      reach_(static_cast<BlockIndex>(sharing::kept_reach(budget) / block_length_)),
      lead_(timeline.block_from(sharing::kLead) + kPlayheadBlocks) {}

ClientBuffer::Slot* ClientBuffer::reserve(Piece piece, const Outlook& outlook) {
  const auto place = [&] { return slots_.begin() + (lower_bound(piece) - slots_.cbegin()); };
  if (reserved(piece)) return &*place();
  const bool far = piece.track == wire::Track::kPlay &&
                   !within_window(piece.index, outlook.playhead) &&
                   !(outlook.target && within_window(piece.index, *outlook.target));
  if (far && !within_reach(piece.index, outlook.playhead)) return nullptr;
  slots_.insert(place(), {.piece = piece, .prefetched = far ? ++prefetched_ : 0});
  while (held() > budget_) {
    const auto worst = least_useful(outlook);
    const auto [track, block] = worst->piece;
    if (track == wire::Track::kPlay && block >= kept_.from && block < kept_.until) {
      kept_.from = block + 1;
    }
    slots_.erase(worst);
  }
  peak_ = std::max(peak_, held());
  return reserved(piece) ? &*place() : nullptr;
}

// With nothing beyond the window, the film furthest behind ranks highest.
ClientBuffer::Slots::const_iterator ClientBuffer::least_useful(const Outlook& outlook) const {
  const Piece last = slots_.back().piece;
  const bool plays_steadily = !outlook.target && last.track == wire::Track::kPlay &&
                              within_window(last.index, outlook.playhead);
  if (plays_steadily && slots_.front().piece.index < outlook.playhead) return slots_.begin();
  return std::ranges::max_element(slots_, {},
                                  [&](const Slot& slot) { return rank(slot, outlook); });
}

// The highest goes first.
BlockIndex ClientBuffer::rank(const Slot& slot, const Outlook& outlook) const {
  const Piece piece = slot.piece;
  // Pictures are kept only while a scan needs them, and then the play that it ends is of no use.
  if (piece.track == wire::Track::kScan) return outlook.target ? kTargetBlocks : 1;
  const BlockIndex block = piece.index;
  const BlockIndex playhead = outlook.playhead;
  const BlockIndex target = outlook.target.value_or(playhead);
  if (block >= playhead && block - playhead < kPlayheadBlocks) return block - playhead;
  if (block >= target && block - target < kTargetBlocks) return block - target;

  const auto [fed, other] =
      outlook.target_granted ? std::pair(target, playhead) : std::pair(playhead, target);
  if (block >= std::max(kept_.from, fed + lead_) && block < kept_.until) return lead_;
  if (within_window(block, fed)) return block - fed;
  if (within_window(block, other)) return window_ + block - other;
  // The node counts on what it sent last, and may have forgotten the rest.
  if (slot.prefetched != 0 && within_reach(block, fed)) {
    const auto age = std::min<std::uint32_t>(prefetched_ - slot.prefetched, window_);
    return 2 * window_ + static_cast<BlockIndex>(age);
  }
  return 3 * window_ + std::abs(block - fed);
}

const ClientBuffer::Slot* ClientBuffer::whole(Piece piece) const {
  const auto slot = lower_bound(piece);
  return slot != slots_.end() && slot->piece == piece && slot->whole ? &*slot : nullptr;
}

bool ClientBuffer::reserved(Piece piece) const {
  const auto slot = lower_bound(piece);
  return slot != slots_.end() && slot->piece == piece;
}

std::pair<ClientBuffer::Run, ClientBuffer::Run> ClientBuffer::runs_from(BlockIndex from) const {
  Run first{from, from};
  Run next;
  for (auto slot = lower_bound({wire::Track::kPlay, from}); slot != slots_.end(); ++slot) {
    const auto [track, block] = slot->piece;
    if (track != wire::Track::kPlay || !within_reach(block, from)) break;
    if (!slot->whole || (!within_window(block, from) && slot->prefetched == 0)) continue;
    if (block == first.until) {
      ++first.until;
    } else if (next.until == 0) {
      next = {block, block + 1};
    } else if (block == next.until) {
      ++next.until;
    }
  }
  return {first, kept_.from > first.until && kept_.length() > 0 ? kept_ : next};
}

void ClientBuffer::keep_ahead_of(BlockIndex from) {
  Run longest;
  Run run;
  for (auto slot = lower_bound({wire::Track::kPlay, from}); slot != slots_.end(); ++slot) {
    const auto [track, block] = slot->piece;
    if (track != wire::Track::kPlay || !within_reach(block, from)) break;
    if (!slot->whole) continue;
    run = {block == run.until ? run.from : block, block + 1};
    if (run.length() > longest.length()) longest = run;
  }
  // The far end is the one to keep, as the node's buffer goes on from there.
  longest.from = std::max(longest.from, longest.until - (window_ - lead_));
  kept_ = longest.length() > 0 && longest.until > from + window_ ? longest : Run{};
}

// Film is mostly one unbroken run with no pictures, so two guesses spare a search's cache misses.
ClientBuffer::Slots::const_iterator ClientBuffer::lower_bound(Piece piece) const {
  if (slots_.empty() || slots_.back().piece < piece) return slots_.end();
  const std::int64_t back = std::int64_t{slots_.back().piece.index} - piece.index;
  if (back >= 0 && back < std::ssize(slots_) && slots_.end()[-1 - back].piece == piece) {
    return slots_.end() - 1 - back;
  }
  return std::ranges::lower_bound(slots_, piece, {}, &Slot::piece);
}

Seconds ClientBuffer::held() const {
  const auto scan_pictures = static_cast<double>(pictures());
  return (static_cast<double>(slots_.size()) - scan_pictures) * block_length_ +
         scan_pictures * std::min(block_length_ / 2, kLargestPicture);
}

bool ClientBuffer::within_reach(BlockIndex block, BlockIndex from) const {
  return block >= from && block - from < reach_;
}

bool ClientBuffer::within_window(BlockIndex block, BlockIndex from) const {
  return block >= from && block - from < window_;
}

}  // namespace kvod::box
