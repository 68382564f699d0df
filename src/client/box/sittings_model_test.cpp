// A household's boxes take turns at a film, through the faults that a seed draws. Each sitting must
// begin at the last one's place, leave one true bill, and end its grant or keep it as it was asked.
// gateway/household_model_test.cpp has the players, and screens that are on together.
#include <fmt/core.h>

#include "client/box/test_household.h"

namespace kvod::box::test {
namespace {

constexpr std::uint64_t kSeeds = 12;
constexpr int kSittings = 8;
constexpr Duration kTokenLasts = 10min;
constexpr Seconds kSlack = 1;  // of a bill, and more by as much for each fault

class SittingsModel : public Household, public testing::WithParamInterface<std::uint64_t> {
 protected:
  void sit() {
    sitting_ = {.screen = static_cast<std::uint8_t>(draw(3)),
                .node = draw(nodes.size()),
                .records_before = records().size(),
                .left_before = film_that_left()};
    const store::MemoryStore backup = memory();
    if (draw(6) == 0) return quit_before_the_first_picture();
    open();
    for (std::size_t events = draw(4); events > 0; --events) disturb();
    choose_a_place();
    const CloseReason reason = leave();
    check_bill();
    if (draw(2) == 0) check_grant(reason, backup);
    // A screen whose last save was lost goes on from its own place, as after a reboot.
    wait(sitting_.last_save_is_stored ? 1h : store::Places::kRebootsWithin);
  }

  std::string story;

 private:
  struct Sitting {
    std::uint8_t screen = 0;
    std::size_t node = 0;
    std::size_t records_before = 0;
    Seconds left_before = 0;
    Options options;
    Time opened;
    Seconds slack = kSlack;
    bool last_save_is_stored = false;
  };

  std::size_t draw(std::size_t count) { return random_.next() % count; }
  void say(std::string_view words) {
    story += fmt::format("{:.0f} s, screen {}: {}\n", to_seconds(now), sitting_.screen, words);
  }
  void wait(Duration length) {
    now += length;
    run(5s);
  }
  Seconds film_that_left() const {
    double blocks = 0;
    for (const Node& one : nodes) blocks += one.play_blocks_sent;
    return blocks * kTimeline.time_of(kTimeline.frames_per_block);
  }

  void switch_on(std::optional<FrameIndex> frame) {
    sitting_.options = options(sitting_.node);
    sitting_.options.token =
        token(auth::Terms{sitting_.screen, 1}, now.time_since_epoch() + kTokenLasts);
    sitting_.opened = now;
    home_ = &watch(sitting_.options, frame);
  }

  void quit_before_the_first_picture() {
    say("quits before the first picture");
    switch_on(std::nullopt);
    home_->line_loss = loses_film;
    run(1500ms);
    if (draw(2) == 0) home_->box.pause(now);
    run(300ms);
    home_->box.close(now);
    run(10s);
  }

  void open() {
    if (draw(5) == 0) return open_by_a_wrong_clock();
    say("resumes");
    switch_on(std::nullopt);
    run(3s);
    ASSERT_FALSE(home_->frames.empty());
    EXPECT_NEAR(home_->frames.front().second, place_, 1) << "the place";
  }

  void open_by_a_wrong_clock() {
    say("opens at a node that has started before the store, with its clock stepped");
    Node& node = nodes[sitting_.node];
    node.start_before_the_store(draw(2) == 0 ? 5min : -5min);
    memory().available = false;
    run(3s);
    switch_on(place_);
    run(3s);
    memory().available = true;
    node.reach_store(true);
    run(3s);
  }

  void disturb() {
    sitting_.slack += kSlack;
    switch (draw(4)) {
      case 0:
        say("skips");
        for (int skips = 0; skips < 8; ++skips, run(2s)) home_->box.skip(now, 30);
        break;
      case 1:
        say("pauses");
        home_->box.pause(now);
        run(10s);
        home_->box.play(now);
        break;
      case 2:
        say("its node is cut off");
        cut_off(nodes[raw(home_->nodes.back())], 700ms + 800ms * draw(4));
        run(15s);
        break;
      default:
        say("every server stops");
        for (access::test::Server& server : servers) server.stopped = true;
        run(25s);
        for (auto server = servers.end() - std::ssize(directory.servers); server != servers.end();
             ++server) {
          server->stopped = false;
        }
    }
    run(5s);
  }

  void choose_a_place() {
    home_->box.jump(now, kTimeline.frame_at(static_cast<Seconds>(10 + draw(2000))));
    run(3s);
    home_->box.pause(now);
    run(2s);
    place_ = home_->saves.back();
    say(fmt::format("pauses at frame {}", place_));
  }

  // Returns kSuspended if the grant must go on.
  CloseReason leave() {
    const CloseReason reason = draw(2) == 0 ? CloseReason::kQuit : CloseReason::kSuspended;
    const std::size_t way = draw(3);
    if (way == 0) {
      say("its goodbye is lost");
      home_->stopped = true;
      run(20s);
      return CloseReason::kSuspended;
    }
    memory().available = sitting_.last_save_is_stored = way == 1;
    say(fmt::format("{}, with the store {}", reason == CloseReason::kQuit ? "quits" : "suspends",
                    memory().available ? "up" : "down"));
    home_->box.close(now, reason);
    run(10s);
    memory().available = true;
    run(10s);
    return reason;
  }

  void check_bill() {
    ASSERT_EQ(records().size(), sitting_.records_before + 1);
    const store::SessionReport record = records().back();
    const Seconds billed = to_seconds(record.sent());
    EXPECT_NEAR(to_seconds(record.name.began.time_since_epoch()), to_seconds(sitting_.opened), 1)
        << "the date";
    EXPECT_LE(billed, film_that_left() - sitting_.left_before) << "the bill";
    EXPECT_NEAR(billed, seen_by(*home_), sitting_.slack) << "the bill";
  }

  // Only the grant can admit the screen, once its token has expired or the licence has ended.
  void check_grant(CloseReason reason, const store::MemoryStore& backup) {
    const store::MemoryStore present = memory();
    const bool restores = reason == CloseReason::kQuit && draw(2) == 0;
    if (restores) {
      say("the store is restored");
      memory() = backup;
    } else if (draw(2) == 0) {
      say("every node and server restarts");
      restart_all();
    }
    const bool expires = draw(2) == 0;
    say(expires ? "comes back after its token" : "comes back after the licence");
    set_licensed(expires);
    wait(expires ? kTokenLasts : 0s);
    sitting_.options.seed += 1000;
    Home& again = homes.emplace_back(*this, sitting_.options);
    again.box.reopen(now, {access::test::kFilm, home_->grants.at(0)}, place_, Opening::kReconnect);
    run(3s);
    EXPECT_EQ(again.frames.empty(), reason == CloseReason::kQuit) << "the grant";
    if (!again.frames.empty()) {
      home_ = &again;
      choose_a_place();
    }
    again.box.close(now);
    run(5s);
    set_licensed(true);
    if (restores) memory() = present;
  }

  Random random_{GetParam() + kSeeds * GTEST_FLAG_GET(random_seed)};
  Sitting sitting_;
  Home* home_ = nullptr;
  FrameIndex place_ = 0;  // the household's
};

// --gtest_random_seed=N tries the Nth further batch.
TEST_P(SittingsModel, KeepsEveryPlaceBillAndGrant) {
  now += 1h;
  run(5s);
  for (int sitting = 0; sitting < kSittings && !HasFailure(); ++sitting) sit();
  EXPECT_FALSE(HasFailure()) << story;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SittingsModel, testing::Range<std::uint64_t>(0, kSeeds));

}  // namespace
}  // namespace kvod::box::test
