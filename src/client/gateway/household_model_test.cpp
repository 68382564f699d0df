#include <gtest/gtest.h>

#include "client/box/test_household.h"
#include "client/gateway/test_players.h"

// A household of a box and every kind of player lives through an evening that a seed draws. All
// that is checked is what its viewers could see: where a film resumes, and who is stopped.
namespace kvod::gateway::test {
namespace {

using Mode = Device::Mode;
using Says = HlsPlayer::Says;

constexpr std::string_view kEstimateRule = "an estimate never overwrites a fact";
constexpr std::string_view kProofRule = "a screen is stopped only on fresh proof";
constexpr std::string_view kLimitRule = "a screen too many is stopped";
constexpr std::string_view kGrantRule = "a grant outlasts every change";
constexpr std::string_view kCloseRule = "a close ends the grant";
constexpr std::string_view kPlaceRule = "each screen keeps its own place";

constexpr std::uint8_t kLimit = 2;
constexpr int kSteps = 30;
constexpr Duration kTick = 40ms;
constexpr Duration kSavedWithin = 12s;
constexpr Duration kStoppedWithin = 8s;  // from a key, which is a second before the picture
constexpr Duration kConcurrent = 3s;     // acts this close together may count in either order

// One moment of a screen's picture, and what the rules say of it.
struct Moment {
  Time at;
  Seconds place;
  bool may_count;   // for the household, being neither an estimate nor surely unattended
  bool must_count;  // since the viewer was surely there
  bool surely_saved = false;
};

struct Screen {
  std::unique_ptr<Device> device;
  std::vector<Moment> trail;
  std::size_t first_unsaved = 0;
  bool may_be_attended = true;
  bool is_attended = true;
  bool closed = true;
  std::optional<Time>
      crowded_out_at;  // when the others last seemed to play on every screen allowed
};

class Evening : public box::test::Household {
 public:
  Evening(std::uint64_t seed, Sabotage sabotage) : random_(seed) {
    add<Device>(sabotage);
    for (const bool is_page : {false, true}) add<PushedPlayer>(sabotage, is_page);
    for (const Says says : {Says::kNothing, Says::kCmcd, Says::kPlace}) {
      add<HlsPlayer>(sabotage, says);
    }
    for (int step = 0; step < kSteps && broken.empty(); ++step) {
      take_a_step(screens_[draw(screens_.size())]);
      pass(kSavedWithin + 2s);
      for (Screen& screen : screens_) {
        const bool plays_by_itself =
            screen.device->mode == Mode::kPlaying && !screen.may_be_attended;
        if (plays_by_itself && draw(3) == 0) change_rooms(screen);
      }
    }
  }

  std::string broken;  // the first rule that was
  std::string story;

 private:
  void TestBody() override {}

  template <typename Kind, typename... More>
  void add(More... more) {
    box::Options its = options(draw(nodes.size()));
    its.token = token(auth::Terms{static_cast<std::uint8_t>(screens_.size()), kLimit});
    screens_.push_back({std::make_unique<Kind>(*this, its, more...)});
  }
  std::size_t draw(std::size_t count) { return random_.next() % count; }
  void say(const Screen& screen, std::string_view words) {
    story += fmt::format("{:.0f} s, screen {} at {:.1f}: {}\n", to_seconds(now),
                         &screen - screens_.data(), screen.device->picture.value_or(-1), words);
  }
  void require(bool holds, std::string_view rule) {
    if (!holds && broken.empty()) broken = rule;
  }

  void take_a_step(Screen& screen) {
    const std::size_t choice = draw(16);
    if (choice < 3) return lose_gateway(choice);
    if (screen.device->mode == Mode::kOff) return switch_on(screen);
    if (choice < 9) {
      return press(screen, {screen.device->mode == Mode::kPaused ? Button::kPlay : Button::kPause});
    }
    if (choice < 11) return jump(screen);
    choice < 14 ? quit(screen) : lose_power(screen);
  }

  // A viewer who has sat through an outage quits, and goes to another screen.
  void change_rooms(Screen& left) {
    quit(left);
    pass(kSavedWithin);
    const auto next = std::ranges::find_if(screens_, [&](const Screen& screen) {
      return &screen != &left && screen.device->mode == Mode::kOff;
    });
    if (next != screens_.end()) switch_on(*next);
    pass(kSavedWithin + 2s);
  }

  void switch_on(Screen& screen) {
    say(screen, "switches on");
    screen.device->mode = Mode::kPlaying;
    screen.device->picture.reset();
    screen.device->switch_on();
    screen.may_be_attended = screen.is_attended = true;
    const std::vector<Moment> starts = fair_starts(screen);
    for (const Time until = now + 5s; !screen.device->picture && now < until;) pass(kTick);
    const Seconds start = screen.device->picture.value_or(-10);
    const auto is_there = [start](const Moment& moment) {
      return std::abs(moment.place - start) < 2;
    };
    const bool is_estimate = std::ranges::any_of(screens_, [&](const Screen& other) {
      return !other.device->says_where_it_is() && &other != &screen &&
             std::ranges::any_of(other.trail, is_there);
    });
    require(std::ranges::any_of(starts, is_there), is_estimate ? kEstimateRule : kPlaceRule);
    screen.closed = false;
    pass(3s);
    if (screen.device->mode != Mode::kOff) jump(screen);
  }

  // The place that was reached last, as far as saves that may have been lost allow. A screen that
  // never closed may go on from its own, and a box must.
  std::vector<Moment> fair_starts(const Screen& opener) const {
    std::vector<Moment> starts;
    const auto add_latest = [&](const auto& may, const auto& must) {
      std::optional<Time> latest;
      for (const Screen& screen : screens_) {
        for (const Moment& moment : screen.trail) {
          if (moment.surely_saved && must(screen, moment)) {
            latest = std::max(latest.value_or(moment.at), moment.at);
          }
        }
      }
      if (!latest) starts.push_back({});
      for (const Screen& screen : screens_) {
        std::ranges::copy_if(screen.trail, std::back_inserter(starts), [&](const Moment& moment) {
          return !latest || (may(screen, moment) && moment.at + kConcurrent >= latest);
        });
      }
    };
    const auto is_own = [&](const Screen& screen, const Moment&) { return &screen == &opener; };
    if (!opener.closed) add_latest(is_own, is_own);
    if (opener.closed || !opener.device->is_box()) {
      add_latest([&](const Screen& screen,
                     const Moment& moment) { return &screen == &opener || moment.may_count; },
                 [&](const Screen& screen, const Moment& moment) {
                   return &screen == &opener || moment.must_count;
                 });
    }
    return starts;
  }

  void press(Screen& screen, settop::Press key) {
    say(screen, key.button == Button::kPause
                    ? "pauses"
                    : fmt::format("plays, or jumps to {:.0f}", key.amount / 25));
    screen.device->mode = key.button == Button::kPause ? Mode::kPaused : Mode::kPlaying;
    screen.is_attended |= key.button == Button::kJump && screen.device->seek_would_be_seen();
    screen.device->press(key);
    // CMCD does not tell of a pause or its end, though the gateway may work them out.
    screen.may_be_attended = true;
    if (!screen.trail.empty()) screen.trail.back().may_count = screen.device->says_where_it_is();
    screen.first_unsaved = screen.trail.size();
  }

  // To where no screen has been, so that a resume shows whose place it is.
  void jump(Screen& screen) {
    jumps_ = (jumps_ + 11) % 29;
    press(screen, {Button::kJump, static_cast<double>(kTimeline.frame_at(100 * (1 + jumps_)))});
  }

  // Its place takes the rank of the screen's attended play. A paused player may have no session to
  // say so through.
  static void let_the_quit_count(Screen& screen) {
    const Device& device = *screen.device;
    std::vector<Moment> moved;
    for (Moment& moment : screen.trail) {
      if (!moment.may_count || !device.picture) continue;
      (device.mode == Mode::kPlaying ? moment : moved.emplace_back(moment)).place = *device.picture;
    }
    screen.trail.insert(screen.trail.begin(), moved.begin(), moved.end());
  }

  void quit(Screen& screen) {
    say(screen, "quits");
    Device& device = *screen.device;
    const bool ends_grant =
        device.mode == Mode::kPlaying && dynamic_cast<PushedPlayer*>(&device) != nullptr;
    if (device.says_when_it_leaves()) let_the_quit_count(screen);
    device.mode = Mode::kOff;
    device.quit();
    screen.closed = device.is_box();
    screen.first_unsaved = screen.trail.size();
    if (!ends_grant) return;
    pass(5s);
    device.mode = Mode::kPaused;
    static_cast<Player&>(device).connect(box::Opening::kReconnect);
    for (const Time until = now + 5s; now < until; pass(kTick)) {
      device.advance(kTick, true);
      if (std::exchange(device.stopped_by, std::nullopt)) return;
    }
    require(false, kCloseRule);
  }

  void lose_power(Screen& screen) {
    say(screen, "loses power");
    screen.device->mode = Mode::kOff;
    screen.device->lose_power();
    screen.first_unsaved = screen.trail.size();
  }

  // For longer than any player's buffer lasts. Meanwhile the film is renamed and retired, so that
  // only a grant lets a player back in, a viewer may pause, and the cluster key may be changed.
  void lose_gateway(std::size_t variant) {
    say(screens_[0], variant == 0 ? "the gateway fails, and the key changes" : "the gateway fails");
    gateway_is_up_ = false;
    for (Screen& screen : screens_) {
      screen.device->lose_gateway();
      if (screen.device->is_box() && variant != 0) continue;
      screen.first_unsaved = screen.trail.size();
      screen.is_attended = false;
      screen.may_be_attended &= screen.device->is_box() || screen.device->mode != Mode::kPlaying;
    }
    set_retired(true);
    if (variant == 0) change_cluster_key();
    pass(35s);
    for (Screen& screen : screens_) {
      const bool can_pause = screen.device->mode == Mode::kPlaying && !screen.device->is_box();
      if (can_pause && draw(2) == 0) screen.device->mode = Mode::kPaused;
    }
    gateway_is_up_ = true;
    pass(5s);
    set_retired(false);
  }

  void set_retired(bool retired) {
    Title film = *directory.find(access::test::kFilm);
    film.retired = retired;
    film.name = retired ? "renamed" : "film";
    directory.put(film);
  }

  void pass(Duration length) {
    for (const Time until = now + length; now < until; run(kTick)) {
      const auto count = [&](const auto& is) {
        return std::ranges::count_if(screens_,
                                     [&](const Screen& screen) { return is(*screen.device); });
      };
      const auto seem_to_play = count([](const Device& device) { return device.seems_to_play(); });
      for (Screen& screen : screens_) {
        const auto others = seem_to_play - (screen.device->seems_to_play() ? 1 : 0);
        if (others >= kLimit) screen.crowded_out_at = now;
      }
      if (count([](const Device& device) { return device.mode == Mode::kPlaying; }) <= kLimit) {
        within_limit_at_ = now;
      }
      require(now < within_limit_at_ + kStoppedWithin + time_to_refill(), kLimitRule);
      for (Screen& screen : screens_) watch(screen);
    }
  }

  // A player that says nothing, and has come back by itself, looks paused until its buffer is full.
  Duration time_to_refill() const {
    const bool may_be_refilling = std::ranges::any_of(screens_, [](const Screen& screen) {
      return !screen.device->says_where_it_is() && screen.device->mode == Mode::kPlaying &&
             !screen.is_attended;
    });
    return may_be_refilling ? 32s : 0s;
  }

  void watch(Screen& screen) {
    Device& device = *screen.device;
    device.advance(kTick, gateway_is_up_);
    if (const auto notice = std::exchange(device.stopped_by, std::nullopt)) {
      say(screen, notice->text);
      screen.first_unsaved = screen.trail.size();
      screen.closed = device.is_box();
      const bool displaced = notice->close_reason == box::CloseReason::kDisplaced ||
                             notice->refusal == box::Refusal::kDisplaced;
      require(displaced, kGrantRule);
      require(screen.crowded_out_at && now < *screen.crowded_out_at + kStoppedWithin, kProofRule);
    }
    const bool is_fact = device.says_where_it_is();
    const bool has_moved =
        device.picture && (screen.trail.empty() || screen.trail.back().place != device.picture);
    if (has_moved && device.mode == Mode::kPlaying && (gateway_is_up_ || device.is_box())) {
      screen.trail.push_back(
          {now, *device.picture, is_fact && screen.may_be_attended, is_fact && screen.is_attended});
    }
    const Duration lag = kSavedWithin + (is_fact ? 0s : 32s);
    const bool is_saving = is_fact || device.mode == Mode::kPlaying;
    while (is_saving && screen.first_unsaved < screen.trail.size() &&
           screen.trail[screen.first_unsaved].at + lag < now) {
      screen.trail[screen.first_unsaved++].surely_saved = true;
    }
  }

  Random random_;
  std::vector<Screen> screens_;
  bool gateway_is_up_ = true;
  int jumps_ = 0;
  Time within_limit_at_;
};

constexpr std::uint64_t kSeeds = 12;

// --gtest_random_seed=N tries the Nth further batch.
class PlayersModel : public testing::TestWithParam<std::uint64_t> {};

TEST_P(PlayersModel, KeepsEveryRule) {
  const Evening evening(GetParam() + kSeeds * GTEST_FLAG_GET(random_seed), Sabotage::kNone);
  EXPECT_EQ(evening.broken, "") << evening.story;
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlayersModel, testing::Range<std::uint64_t>(0, kSeeds));

// An evening stops at the first rule that is broken, and one sabotage can break several.
bool breaks(Sabotage sabotage, std::string_view rule) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    if (Evening(seed, sabotage).broken == rule) return true;
  }
  return false;
}

TEST(SabotagedHousehold, ShowsAnEstimateThatPassesForAFact) {
  EXPECT_TRUE(breaks(Sabotage::kEstimatesAreFacts, kEstimateRule));
}
TEST(SabotagedHousehold, ShowsADeadOrPausedPlayerThatCounts) {
  EXPECT_TRUE(breaks(Sabotage::kEverySessionPlays, kProofRule));
}
TEST(SabotagedHousehold, ShowsAPlayerThatNeverCounts) {
  EXPECT_TRUE(breaks(Sabotage::kNoSessionPlays, kLimitRule));
}
TEST(SabotagedHousehold, ShowsAPlayerThatComesBackAsANewcomer) {
  EXPECT_TRUE(breaks(Sabotage::kGrantsAreForgotten, kGrantRule));
}
TEST(SabotagedHousehold, ShowsAGrantThatOutlastsItsClose) {
  EXPECT_TRUE(breaks(Sabotage::kQuittingKeepsTheGrant, kCloseRule));
}
TEST(SabotagedHousehold, ShowsUnattendedPlayThatMovesAnotherScreen) {
  EXPECT_TRUE(breaks(Sabotage::kComingBackIsAKey, kPlaceRule));
}

}  // namespace
}  // namespace kvod::gateway::test
