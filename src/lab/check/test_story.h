#pragma once

#include <string>

#include "lab/check/evidence.h"

namespace kvod::lab {

// Writes one viewer's history the way a sound box would, so that a test can plant one fault in it.
class Story {
 public:
  using Kind = history::Command::Kind;
  static constexpr Timeline kFilm{.extent = {.end = 100'000}};
  static constexpr std::uint64_t kTitleId = 11;

  Story(history::Recording& recording, history::ViewerNumber viewer, std::string title = "film-1")
      : lines_(recording.viewers[viewer]), title_(std::move(title)) {}

  Story& note(history::Event event) {
    lines_.push_back({now, std::move(event)});
    return *this;
  }
  Story& wait(Seconds time) {
    now += time;
    return *this;
  }
  Story& move_by(FrameIndex frames) {
    next += frames;
    return *this;
  }

  Story& open(FrameIndex frame, int node = 0, double line_loss = 0.01) {
    next = frame;
    return note(history::Open{title_, frame, kFilm, line_loss, 0, true, kTitleId})
        .wait(0.1)
        .note(history::Admitted{frame, {}, node});
  }
  Story& reboot(FrameIndex resumed, std::vector<FrameIndex> bookmarks = {}) {
    next = resumed;
    return close(history::Close::Reason::kReboot)
        .note(history::Open{title_, std::nullopt, kFilm})
        .wait(0.1)
        .note(history::Admitted{resumed, std::move(bookmarks), 0});
  }
  Story& close(history::Close::Reason reason = history::Close::Reason::kQuit) {
    return note(history::Close{reason});
  }

  Story& play(Seconds film, double speed = 1, bool intact = true) {
    const FrameIndex count = kFilm.frame_at(film);
    note(history::Frames{next, next + count - 1, count, now + kFilm.time_of(count - 1) / speed,
                         intact});
    return move_by(count).wait(film / speed);
  }
  // Ten key frames, `stride` frames and 0.12 s apart: 8x takes a stride of 24.
  Story& show_scan(FrameIndex stride) {
    note(history::Frames{next, next + 9 * stride, 10, now + 9 * 0.12});
    return move_by(9 * stride).wait(1.1);
  }
  Story& stall(Seconds time) { return note(history::Stall{next, time * 1000}).wait(time); }

  Story& gap(Seconds film) {
    for (int piece = 0; piece < film / 0.4; ++piece) {
      note(history::Gap{next, 10, "lost"}).wait(0.4).move_by(10);
    }
    return *this;
  }

  Story& command(Kind kind, FrameIndex frame, int speed = 1) {
    asked_ = frame;
    return note(history::Command{++commands_, kind, frame, speed});
  }
  Story& effect() {
    next = asked_;
    return note(history::Effect{commands_});
  }
  Story& seek(FrameIndex frame) { return command(Kind::kSeek, frame).effect(); }
  Story& pause() { return command(Kind::kPause, next).effect(); }
  Story& resume() { return command(Kind::kPlay, next).effect(); }
  Story& scan(int speed) { return command(Kind::kScan, next / 12 * 12, speed).effect(); }

  Story& save(FrameIndex frame, bool bookmark = false) {
    return note(history::Save{++saves_, frame, bookmark});
  }
  Story& saved() { return note(history::Saved{saves_}); }

  Seconds now = 0;
  FrameIndex next = 0;

 private:
  std::vector<history::Line>& lines_;
  std::string title_;
  FrameIndex asked_ = 0;
  std::int64_t commands_ = 0;
  std::int64_t saves_ = 0;
};

}  // namespace kvod::lab
