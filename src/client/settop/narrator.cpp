#include "client/settop/narrator.h"

#include <fmt/core.h>

#include "base/core/timecode.h"

namespace kvod::settop {
namespace {

using Kind = Notice::Kind;

// While the store is down no save is answered.
constexpr std::size_t kMaxUnansweredSaves = 1024;

const char* words_for(box::CloseReason reason) {
  switch (reason) {
    case box::CloseReason::kEnd:
      return "The end";
    case box::CloseReason::kDisplaced:
      return "Stopped: displaced by another screen of your household";
    case box::CloseReason::kBlocked:
      return "Stopped: the account is blocked, or has been erased";
    case box::CloseReason::kNotAllowed:
      return "Stopped: the token does not allow this title";
    case box::CloseReason::kTokenRejected:
      return "Stopped: the token is no longer valid; ask your provider for a new one";
    case box::CloseReason::kGrantEnded:
      return "Stopped: this viewing's time is over, and the title or the token admits no new one";
    case box::CloseReason::kTitleErased:
      return "Stopped: the title has been withdrawn";
    default:
      return "Stopped";
  }
}

}  // namespace

bool Narrator::has(const wire::BlockName& name) {
  return store_ && name.track == wire::Track::kPlay && store_->has(name);
}

std::optional<BlockIndex> Narrator::next_held(TitleId title, BlockIndex from) {
  return store_ ? store_->next_held(title, from) : std::nullopt;
}

bool Narrator::inspect(const wire::BlockName& name, ByteView plaintext) {
  if (const Variant* variant = title_.find_variant(name.title)) title_.become(*variant);
  if (store_ && name.track == wire::Track::kPlay) store_->take(title_, name.index, plaintext);
  return true;
}

void Narrator::recalled(Time, const box::Recalled& recalled) {
  others_ = recalled.others;
  screen_.recall(recalled);
}

void Narrator::admitted(Time, const Title& title, FrameIndex frame,
                        std::span<const FrameIndex> bookmarks, AccessId node) {
  title_ = title;
  shown_ = frame;
  is_open_ = true;
  screen_.tune(title);
  screen_.tell({.kind = Kind::kAdmitted,
                .text = fmt::format("Playing from {} of {}, through access node {}", clock(frame),
                                    clock(title_.timeline.extent.end), raw(node)),
                .frame = frame,
                .bookmarks = {bookmarks.begin(), bookmarks.end()},
                .others = std::exchange(others_, {}),
                .live = std::exchange(live_, std::nullopt)});
}

void Narrator::is_live(Time now, FrameIndex edge, const Extent& extent) {
  live_ = {edge, now, extent};
  if (!is_open_) return;
  title_.timeline.extent = extent;
  screen_.tell({.kind = Kind::kResized,
                .text = "The programme ends at " + clock(extent.end),
                .frame = shown_,
                .live = std::exchange(live_, std::nullopt)});
}

void Narrator::refused_with(Time, box::Refusal code, std::string_view reason) {
  screen_.tell({.kind = Kind::kRefused, .text = std::string(reason), .refusal = code});
}

void Narrator::granted(Time, const std::string& grant) { screen_.grant(grant); }

void Narrator::reached_end(Time) {
  screen_.tell({Kind::kEnded, words_for(box::CloseReason::kEnd), shown_});
}

void Narrator::moved(Time, AccessId node) {
  screen_.tell({Kind::kMoved, fmt::format("Moved to access node {}", raw(node)), shown_});
}

void Narrator::listed(Time, const std::optional<std::vector<box::Unfinished>>& films) {
  screen_.list(films);
}

void Narrator::token_rejected(Time) {
  screen_.tell(
      {Kind::kTokenRejected, "The new token was rejected; going on with the old one", shown_});
}

void Narrator::closed(Time, box::CloseReason reason) {
  is_open_ = false;
  screen_.tell(
      {.kind = Kind::kClosed, .text = words_for(reason), .frame = shown_, .close_reason = reason});
}

void Narrator::took_effect(Time, const box::Command& command) {
  const FrameIndex frame = command.frame;
  if (command.kind == box::CommandKind::kPause) {
    screen_.tell({Kind::kPaused, "Paused at " + clock(frame), frame});
  } else if (command.kind == box::CommandKind::kScan) {
    screen_.tell(
        {.kind = Kind::kScanning,
         .text = fmt::format("{} at {}x from {}", command.speed > 0 ? "Fast-forward" : "Rewind",
                             std::abs(command.speed), clock(frame)),
         .frame = frame,
         .speed = command.speed});
  } else {
    screen_.tell({.kind = Kind::kPlaying,
                  .text = "Playing from " + clock(frame),
                  .frame = frame,
                  .automatic = command.automatic});
  }
}

void Narrator::presented(const box::FrameRun& run) {
  shown_ = run.last;
  screen_.show(run);
}

void Narrator::gap(Time, FrameIndex first, FrameIndex count, std::string_view reason) {
  screen_.tell({Kind::kGap, fmt::format("Gap of {} frames at {}: {}", count, clock(first), reason),
                first, count});
}

void Narrator::stalled(Time, FrameIndex frame, Duration held) {
  screen_.tell({Kind::kStall,
                fmt::format("Picture held for {:.2f} s at {}", to_seconds(held), clock(frame)),
                frame});
}

void Narrator::waiting(Time, FrameIndex frame) {
  screen_.tell({Kind::kWaiting, "Waiting for the film at " + clock(frame), frame});
}

void Narrator::failed_to_start(Time, FrameIndex frame) {
  if (store_) screen_.tell({Kind::kNoFilm, "No film came for " + clock(frame), frame});
}

void Narrator::interrupted(Time) {
  screen_.tell({Kind::kInterrupted, "No service; play goes on when it is back", shown_});
}

void Narrator::line_failed(Time, double loss, Duration rest) {
  screen_.tell({Kind::kInterrupted,
                fmt::format("Your line loses {:.0f}% of the film, which is too much for a picture. "
                            "Trying again in {:.0f} s; if this goes on, have the line checked",
                            100 * loss, to_seconds(rest)),
                shown_});
}

void Narrator::saving(Time, std::uint64_t id, FrameIndex frame, box::SaveKind kind) {
  if (saves_.size() == kMaxUnansweredSaves) saves_.erase(saves_.begin());
  if (kind == box::SaveKind::kBookmark) {
    saves_[id] = {Kind::kBookmarked, "Saved a bookmark at " + clock(frame), frame};
  } else if (kind == box::SaveKind::kBookmarkRemoval) {
    saves_[id] = {Kind::kBookmarkRemoved, "Removed the bookmark at " + clock(frame), frame};
  } else {
    saves_[id] = {Kind::kSaved, "Saved your place at " + clock(frame), frame};
  }
}

void Narrator::saved(Time, std::uint64_t id) {
  if (const auto save = saves_.extract(id)) screen_.tell(save.mapped());
}

void Narrator::not_saved(Time, std::uint64_t id, std::string_view reason) {
  if (const auto save = saves_.extract(id)) {
    screen_.tell({Kind::kNotSaved, fmt::format("Not saved: {}", reason), save.mapped().frame});
  }
}

std::string Narrator::clock(FrameIndex frame) const {
  return timecode(title_.timeline.time_of(frame));
}

}  // namespace kvod::settop
