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
using State = Viewing::State;
using ::testing::HasSubstr;

// Blocks of half a second, and so segments of one.
inline const Title kFilm{
    TitleId{1}, "film", {{.frames_per_block = 5, .rate_num = 10}, {.end = 6000}}};

inline Bytes any_block() {
  media::ts::Muxer muxer({});
  muxer.write_picture(0, Bytes{0, 0, 0, 1, 0x65, 1});
  return media::Frames::pack(std::array{muxer.take()});
}

// Plays a block each half second with 2 s in hand, and is never sent twice what it has.
class HlsViewing : public ::testing::Test, Deck, settop::Screen {
 protected:
  HlsViewing() { viewing.expect(kFilm.timeline); }

  void run(Duration length) {
    for (const Time until = now + length; now < until; now += 500ms) {
      if (const auto reason = std::exchange(closing_, std::nullopt)) {
        box_says({.kind = Kind::kClosed, .close_reason = reason});
      }
      if (opening && now < refuses_until) {
        opening = false;
        paused = true;
        box_says({.kind = Kind::kRefused, .refusal = box::Refusal::kNoAnswer});
      } else if (opening && store_down && !first_frame) {
        if (now - Time() >= 15s) {
          box_says({.kind = Kind::kRefused, .refusal = box::Refusal::kStoreDown});
        }
      } else if (std::exchange(opening, false)) {
        if (!first_frame) session.recall({stored});
        session.tune(film);
        at = static_cast<BlockIndex>(first_frame.value_or(stored) / 5);
        box_says({.kind = Kind::kAdmitted, .frame = at * FrameIndex{5}});
      }
      if (const auto frame = std::exchange(seek_cut_short_, std::nullopt)) {
        box_says({.kind = Kind::kPlaying, .frame = *frame});
      }
      if (!opening && !paused && !outage && film.id != unreachable) play();
      if (!store_down && std::exchange(recalling, false)) session.recall({stored});
      viewing.tick(now, is_connected);
    }
  }

  std::optional<Answer> get(Resource resource, std::optional<Seconds> buffered = {}) {
    std::optional<Answer> answer;
    const auto reply =
        std::make_shared<Request::Reply>([&](Answer given) { answer = std::move(given); });
    viewing.ask(now,
                {.resource = resource,
                 .start = start,
                 .cmcd = {buffered, std::exchange(starved, false), std::exchange(seeking, false)},
                 .capacity = Capacity::of(player, 6000),
                 .in_folder = resource.kind != Resource::Kind::kMaster,
                 .resumed_at = resumed_at,
                 .reply = reply});
    for (const Time until = now + patience; !answer && now < until;) run(500ms);
    return answer;
  }
  // The request stays open for as long as the result is kept.
  std::shared_ptr<Request::Reply> leave_open(SegmentIndex segment, Seconds buffered) {
    auto reply = std::make_shared<Request::Reply>([](const Answer& /*given*/) {});
    viewing.ask(now, {.resource = {Resource::Kind::kSegment, 0, segment},
                      .cmcd = {buffered},
                      .in_folder = true,
                      .reply = reply});
    return reply;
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
  void tell(const settop::Notice& notice) override { viewing.tell(now, notice); }
  void box_says(const settop::Notice& notice) { session.tell(notice); }
  void says(Seconds picture) { viewing.hear(now, {picture}); }
  // The player reads the steering manifest every 4 s, and asks for nothing else.
  void beats(Duration length) {
    for (const Time until = now + length; now < until; run(std::min<Duration>(4s, until - now))) {
      viewing.hear(now, {});
    }
  }

  Time now;
  Title film = kFilm;                    // as the box has it
  std::optional<Seconds> start;          // in the URL
  std::optional<FrameIndex> resumed_at;  // the same
  std::string player = "Mozilla/5.0";    // which holds up to 82 s
  Duration patience = 1min;
  Cache cache{0};
  PlayerSession session{{"film"}, *this, *this};
  Viewing viewing{6000, session, *this, cache};
  bool starved = false;
  bool seeking = false;
  bool is_connected = false;  // with no proxy between

  FrameIndex stored = 0;
  std::set<BlockIndex> lost;
  bool outage = false;
  TitleId unreachable{};
  bool store_down = false;
  Time refuses_until;  // each opening
  FrameIndex watched = 0;
  FrameIndex watched_earlier = 0;  // in other sessions
  std::optional<FrameIndex> first_frame;
  bool paused = false;
  int jumps = 0;
  int switches = 0;
  Seconds place = -1;
  Place named;
  Time dated;
  bool attended = true;
  std::optional<Time> attended_until;  // then the place counts, unless another screen has played
  int signs_of_play = 0;
  int proofs_of_play = 0;  // a mere fetch is a sign, but no proof
  std::optional<PlayerReported> figures;
  std::optional<box::CloseReason> closed;

  bool opening = false;
  bool recalling = false;
  bool starting = false;
  BlockIndex at = 0;
  std::set<BlockIndex> has;

 private:
  void play() {
    for (BlockIndex block = at; block < std::min(at + 4, kFilm.timeline.blocks()); ++block) {
      if (lost.contains(block) || !has.insert(block).second) continue;
      viewing.arrived(now, film.id, block, cache.put(film, block, any_block()));
    }
    if (starting && !has.contains(at)) {
      if (++tries_ % 5 == 0) box_says({.kind = Kind::kNoFilm, .frame = at * FrameIndex{5}});
      return;
    }
    if (std::exchange(starting, false)) {
      box_says({.kind = Kind::kPlaying, .frame = at * FrameIndex{5}});
    }
    if (starting || at == kFilm.timeline.blocks()) return;
    const FrameIndex frame = at++ * FrameIndex{5};
    if (has.contains(at - 1)) return viewing.presented(now, frame + 4);
    box_says({.kind = Kind::kGap, .frame = frame, .count = 5});
  }

  void tune(const Title& title) override { viewing.tune(title, "folder"); }
  void show(const box::FrameRun& /*run*/) override {}

  void open(Tuning tuning) override {
    opening = true;
    paused = starting = false;
    has.clear();
    keys_ = {};
    watched_earlier += std::exchange(watched, 0);
    first_frame = tuning.frame;
    attended = tuning.opening == box::Opening::kChosen;
  }
  void press(settop::Press press) override {
    paused = press.button == Button::kPause;
    if (paused && std::exchange(starting, false)) seek_cut_short_ = at * FrameIndex{5};
    if (press.button != Button::kJump) return;
    ++jumps;
    tries_ = 0;
    starting = true;
    at = static_cast<BlockIndex>(press.amount) / 5;
  }
  void call(Call call) override {
    std::visit([this](const auto& what) { obey(what); }, call);
  }
  void obey(box::Keys keys) { keys_ = keys; }
  void obey(Interrupted pause) {
    if (std::exchange(attended, false)) attended_until = now - pause.length;
  }
  void obey(Signal signal) {
    if (signal == Signal::kDiscardFilm) has.clear();
    if (signal == Signal::kPlayerPlays || signal == Signal::kPlayerFetches) ++signs_of_play;
    if (signal == Signal::kPlayerPlays) ++proofs_of_play;
    recalling |= signal == Signal::kRecall;
    if (signal != Signal::kKeyPressed && signal != Signal::kLeftAlone) return;
    attended = signal == Signal::kKeyPressed;
    attended_until.reset();
    if (keys_.are_late()) obey(Interrupted{keys_.late_by});
  }
  void obey(const Reached& reached) {
    named = reached.place;
    place = kFilm.timeline.time_of(named.frame);
    dated = reached.at;
  }
  void obey(SwitchTo to) {
    film.become(*film.find_variant(to.asset));
    has.clear();
    ++switches;
  }
  void obey(Showing /*showing*/) {}
  void obey(Delivered delivered) { watched = delivered.frames; }
  void obey(PlayerReported totals) { figures = totals; }
  void obey(box::CloseReason reason) {
    closed = closed.value_or(reason);  // as in the record
    closing_ = reason;
    paused = true;
  }

  box::Keys keys_;
  std::optional<box::CloseReason> closing_;
  std::optional<FrameIndex> seek_cut_short_;  // by a pause, so it takes effect with no film
  int tries_ = 0;                             // to start, since the last jump
};

}  // namespace kvod::gateway::hls::viewing_test
