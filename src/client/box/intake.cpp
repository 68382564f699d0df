#include "client/box/intake.h"

#include "base/core/bytes.h"
#include "protocol/transport/line_capacity.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPlayNotice = 1200ms;  // well inside the lead, so streams come unasked
constexpr Duration kScanNotice = 600ms;
constexpr Duration kPatience = 130ms;  // a full line carries a block at least every 100 ms
constexpr Duration kSlowestRetry = 400ms;
// A late node has the block in its queue. All its boxes lack film at once, and their asks would
// take the time in which it could catch up.
constexpr Duration kPatienceWhenLate = 1500ms;

// A box flees once it is short by a block and this much. It is taken to have been short for a while
// when it first lacks a block, since that should have come well before.
constexpr Duration kStarvation = 320ms;
constexpr Duration kShortAlready = 350ms;
constexpr double kBlockCredit = 1.2;  // blocks differ in size, and so in how long they take

// Asks are few and far apart, so one burst of loss on the way up could swallow a second of them.
constexpr int kPlainAsks = 2;
constexpr int kInsistentCopies = 3;

constexpr BlockIndex kLongestSuspectHole = 3;  // a longer one is the stretch that a patch fills
constexpr std::size_t kMaxSuspects = 16;
constexpr std::size_t kFetchBytes = 700;  // with one more hole of any size, it fits a datagram

// What a box lacks may be in the next train, behind one that has only just set out. On a slow line
// those two take long, and to ask sooner brings copies that crowd out the film.
Duration pause_on_line(std::uint32_t line_kbps) {
  constexpr double kBytes = 2 * transport::LineCapacity{}.shortest_train() * wire::kMaxFrame;
  return line_kbps == 0 ? Duration{} : to_duration(kBytes / bytes_per_s(line_kbps));
}

Piece piece_of(const wire::BlockName& name) { return {name.track, name.index}; }

wire::Hole& add_hole(wire::Fetch& fetch, Piece piece) {
  wire::Hole& hole = *fetch.add_holes();
  hole.set_scan(piece.track == wire::Track::kScan);
  hole.set_block(piece.index);
  return hole;
}

}  // namespace

Intake::Intake(const Title& title, ClientBuffer& buffer, bool keeps_payloads,
               std::uint32_t line_kbps)
    : title_(title),
      buffer_(buffer),
      line_kbps_(line_kbps),
      patience_(std::max(kPatience, pause_on_line(line_kbps))),
      reassembler_({.keeps_payloads = keeps_payloads, .line_pause = pause_on_line(line_kbps)},
                   *this) {}

void Intake::expect(const Outlook& outlook, Needs needs) {
  outlook_ = outlook;
  needs_ = std::move(needs);
  buffer_.drop_pictures_if([&](Piece picture) { return !needed(picture); });
  std::erase_if(missing_, [&](const Missing& missing) {
    return !needed(missing.piece) || buffer_.whole(missing.piece) != nullptr;
  });
}

void Intake::restart(Time now) {
  progress_ = now;
  // The first block may wait on the line behind one of the old picture.
  fed_until_ = now + block_on_line_;
  count_afresh();
  missing_.clear();
  suspects_.clear();
}

bool Intake::wants(Time now, const wire::BlockName& name) {
  const Piece piece = piece_of(name);
  if (name.title != title_.id || name.index >= title_.timeline.blocks() ||
      buffer_.whole(piece) != nullptr) {
    return false;
  }
  if (needed(piece)) {
    if (!buffer_.reserved(piece)) progress_ = now;
  } else if (piece.track == wire::Track::kScan) {
    return false;
  }
  return buffer_.reserve(piece, outlook_) != nullptr;
}

bool Intake::urgent(Time now, const wire::BlockName& name) {
  const auto need = std::ranges::find(needs_, piece_of(name), &Need::piece);
  return need == needs_.end() ? name.index == outlook_.target : need->due < now + kPlayNotice;
}

void Intake::assembled(Time now, wire::BlockRef block) {
  const Piece piece = piece_of(block->name());
  if (needed(piece)) {
    progress_ = now;
    // Film beyond a hole does not put off the stall, though a scan's pictures may skip one.
    if (piece.track == wire::Track::kScan || piece <= first_lacking().value_or(piece)) {
      const Duration credit = to_duration(kBlockCredit * title_.timeline.block_length());
      fed_until_ = std::min(now, std::min(now, short_since()) + credit);
    }
    const auto missing = std::ranges::find(missing_, piece, &Missing::piece);
    const bool fetched = missing != missing_.end() && missing->asks > 0;
    fetched_in_a_row_ = fetched ? fetched_in_a_row_ + 1 : 0;
  }
  if (piece.track == wire::Track::kPlay) suspect_holes_before(now, piece.index);
  if (piece.track == wire::Track::kPlay && line_kbps_ > 0) {
    block_on_line_ =
        to_duration(static_cast<double>(block->shape().bytes) / bytes_per_s(line_kbps_));
    constexpr int kBlocksRemembered = 100;
    large_block_on_line_ =
        std::max(block_on_line_, large_block_on_line_ - large_block_on_line_ / kBlocksRemembered);
  }
  assembled_ = std::move(block);
}

// Asking early finds the block still at the node. But the hole may be the last stretch of a patch,
// so each block gets the time that a patch would take to reach it.
void Intake::suspect_holes_before(Time now, BlockIndex block) {
  BlockIndex first = block;
  while (!buffer_.reserved({wire::Track::kPlay, first - 1})) {
    if (block - --first > kLongestSuspectHole) return;
  }
  Time due = now + patience_;
  for (; first < block && suspects_.size() < kMaxSuspects; ++first) {
    due += to_duration(title_.timeline.block_length());
    suspects_.push_back({{wire::Track::kPlay, first}, due});
  }
}

Intake::Asks Intake::take_asks(Time now, const Reception& reception, bool is_late) {
  Asks asks;
  auto& [fetch, copies] = asks;
  next_ask_ = kNever;
  ask_for_needs(now, reception, is_late, asks);
  lacking_since_ = lacking() ? std::min(lacking_since_, now) : kNever;
  ask_for_suspects(now, reception, fetch);
  for (const transport::Hole& hole : reassembler_.take_holes(now)) {
    if (fetch.ByteSizeLong() > kFetchBytes) break;  // the rest come round again
    if (hole.asked >= kPlainAsks && !hole.packets.empty()) copies = kInsistentCopies;
    add_hole(fetch, piece_of(hole.block))
        .mutable_packets()
        ->Add(hole.packets.begin(), hole.packets.end());
  }
  return asks;
}

void Intake::ask_for_needs(Time now, const Reception& reception, bool is_late, Asks& asks) {
  for (const auto& [piece, due] : needs_) {
    if (buffer_.whole(piece) != nullptr) continue;
    const bool pulled = piece.track == wire::Track::kScan;
    if (const Time notice = due - (pulled ? kScanNotice : kPlayNotice); now < notice) {
      next_ask_ = std::min(next_ask_, notice);
      continue;
    }
    auto missing = std::ranges::find(missing_, piece, &Missing::piece);
    if (missing == missing_.end()) missing = missing_.insert(missing, {piece, now, now});
    if (under_way(piece)) continue;

    // If the film after it has come, the node is at work, and the block or the asks were lost.
    const bool passed_over = !pulled && buffer_.whole({piece.track, piece.index + 1}) != nullptr;
    if (!pulled && !passed_over) {
      missing->ask_after = std::max(missing->ask_after, progress_ + patience_);
    }
    if (!pulled && missing->asks == 0) {
      missing->ask_after =
          std::max(missing->ask_after, reception.last_before(piece.index) + patience_);
    }
    if (const Time in_doubt = std::max(missing->noticed, progress_) + kPatienceWhenLate;
        is_late && !pulled && !passed_over && now < in_doubt) {
      next_ask_ = std::min(next_ask_, in_doubt);
      continue;
    }
    if (now >= missing->ask_after) {
      missing->noticed = now;
      if (asks.fetch.ByteSizeLong() <= kFetchBytes) add_hole(asks.fetch, piece);
      const bool unheard = passed_over && now < due && missing->asks >= kPlainAsks;
      if (unheard) asks.copies = kInsistentCopies;
      const int waits = unheard ? 1 : 1 + missing->asks / 2;
      missing->ask_after = now + std::max(patience_, std::min(kPatience * waits, kSlowestRetry));
      ++missing->asks;
    }
    next_ask_ = std::min(next_ask_, missing->ask_after);
  }
}

void Intake::ask_for_suspects(Time now, const Reception& reception, wire::Fetch& fetch) {
  std::erase_if(suspects_, [&](const Need& suspect) {
    const Piece piece = suspect.piece;
    if (buffer_.reserved(piece) || needed(piece) || piece.index < outlook_.playhead) return true;
    const Time due = std::max(suspect.due, reception.last_before(piece.index) + patience_);
    if (now < due) {
      next_ask_ = std::min(next_ask_, due);
      return false;
    }
    add_hole(fetch, piece);
    return true;
  });
}

std::optional<Piece> Intake::first_lacking() const {
  if (missing_.empty()) return std::nullopt;
  return std::ranges::min(missing_, {}, &Missing::piece).piece;
}

bool Intake::lacks_before(Time time) const {
  return std::ranges::any_of(needs_, [&](const Need& need) {
    return need.due < time && buffer_.whole(need.piece) == nullptr;
  });
}

Time Intake::short_since() const {
  return lacking_since_ == kNever ? kNever : std::max(fed_until_, lacking_since_ - kShortAlready);
}

// No peer could save the time that a block takes on the line, and two nodes would overrun a slow
// one.
Time Intake::starves_at() const {
  if (lacking_since_ == kNever) return kNever;
  return short_since() + to_duration(title_.timeline.block_length()) + block_on_line_ + kStarvation;
}

bool Intake::needed(Piece piece) const {
  return std::ranges::find(needs_, piece, &Need::piece) != needs_.end();
}

bool Intake::under_way(Piece piece) const {
  return reassembler_.has_part_of({title_.id, piece.track, piece.index});
}

}  // namespace kvod::box
