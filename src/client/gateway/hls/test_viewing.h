#pragma once

#include <gmock/gmock.h>

#include "client/gateway/hls/viewing.h"
#include "film/media/frames.h"
#include "film/media/ts/muxer.h"

namespace kvod::gateway::hls::viewing_test {

using namespace std::chrono_literals;
using Button = settop::Press::Button;
using Kind = settop::Notice::Kind;
using Outcome = Answer::Outcome;
using ::testing::HasSubstr;

// Blocks of half a second, and so segments of one.
inline const Title kFilm{
    TitleId{1}, "film", {.frames = 6000, .frames_per_block = 5, .rate_num = 10}};

inline Bytes any_block() {
  media::ts::Muxer muxer({});
  muxer.write_picture(0, Bytes{0, 0, 0, 1, 0x65, 1});
  return media::Frames::pack(std::array{muxer.take()});
}

// Plays a block each half second with 2 s in hand, and is never sent twice what it has.
class HlsViewing : public ::testing::Test, Remote {
 protected:
  void run(Duration length) {
    for (const Time until = now + length; now < until; now += 500ms) {
      if (opening && store_down && !first_frame) {
        if (now - Time() >= 15s) {
          tell({.kind = Kind::kRefused, .refusal = box::Refusal::kStoreDown});
        }
      } else if (std::exchange(opening, false)) {
        viewing.tune(kFilm, "folder");
        at = static_cast<BlockIndex>(first_frame.value_or(stored) / 5);
        tell({.kind = Kind::kAdmitted, .frame = at * FrameIndex{5}});
      }
      if (!opening && !paused && !outage) play();
      viewing.advance(now);
    }
  }

  std::optional<Answer> get(Resource resource, std::optional<Seconds> buffered = {}) {
    std::optional<Answer> answer;
    const auto reply =
        std::make_shared<Request::Reply>([&](Answer given) { answer = std::move(given); });
    viewing.ask(now, {.resource = resource,
                      .start = start,
                      .buffered = buffered,
                      .capacity = Capacity::of(player, 6000),
                      .resumed_at = resumed_at,
                      .reply = reply});
    for (const Time until = now + patience; !answer && now < until;) run(500ms);
    return answer;
  }
  Outcome fetch(SegmentIndex first, SegmentIndex end) {
    for (; first < end; ++first) {
      const Outcome outcome = get({Resource::Kind::kSegment, 0, first}).value().outcome;
      if (outcome != Outcome::kOk) return outcome;
    }
    return Outcome::kOk;
  }
  // A player with CMCD fetches these while its picture moves on from `picture` at `speed`.
  void report(SegmentIndex first, SegmentIndex end, Seconds picture, double speed = 1) {
    for (const Time began = now; first < end; ++first) {
      const Seconds held = first - picture - speed * to_seconds(now - began);
      ASSERT_EQ(get({Resource::Kind::kSegment, 0, first}, std::max(0.0, held))->outcome,
                Outcome::kOk);
    }
  }
  void tell(const settop::Notice& notice) { viewing.tell(now, notice); }

  Time now;
  std::optional<Seconds> start;          // in the URL
  std::optional<FrameIndex> resumed_at;  // the same
  std::string player = "Mozilla/5.0";    // which holds up to 82 s
  Duration patience = 1min;
  Cache cache{0};
  Viewing viewing{6000, *this, cache};

  FrameIndex stored = 0;
  std::set<BlockIndex> lost;
  bool outage = false;
  bool store_down = false;
  FrameIndex watched = 0;
  std::optional<FrameIndex> first_frame;
  bool paused = false;
  int jumps = 0;
  Seconds place = -1;
  bool chosen = false;
  Time dated;

  bool opening = false;
  bool starting = false;
  BlockIndex at = 0;
  std::set<BlockIndex> has;

 private:
  void play() {
    for (BlockIndex block = at; block < std::min(at + 4, kFilm.timeline.blocks()); ++block) {
      if (lost.contains(block) || !has.insert(block).second) continue;
      viewing.arrived(now, kFilm.id, block, cache.put(kFilm, block, any_block()));
    }
    if (starting && !has.contains(at)) return;
    if (std::exchange(starting, false)) tell({.kind = Kind::kPlaying, .frame = at * FrameIndex{5}});
    if (at == kFilm.timeline.blocks()) return;
    const FrameIndex frame = at++ * FrameIndex{5};
    if (has.contains(at - 1)) return viewing.presented(now, frame + 4);
    tell({.kind = Kind::kGap, .frame = frame, .count = 5});
  }

  std::optional<Timeline> timeline() const override { return kFilm.timeline; }
  void open(std::optional<FrameIndex> frame) override {
    opening = true;
    first_frame = frame;
  }
  void set_in_last_moments(bool) override {}
  void delivered(FrameIndex frames) override { watched = frames; }
  void press(settop::Press press) override {
    paused = press.button == Button::kPause;
    if (press.button != Button::kJump) return;
    ++jumps;
    starting = true;
    at = static_cast<BlockIndex>(press.amount) / 5;
  }
  void discard_film() override { has.clear(); }
  void reached(FrameIndex frame, bool by_choice, std::optional<Time> since) override {
    dated = since.value_or(now);
    place = kFilm.timeline.time_of(frame);
    chosen = by_choice;
  }
};

}  // namespace kvod::gateway::hls::viewing_test
