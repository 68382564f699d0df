// The rules for a household's places, one by one and against a model.
#include "service/store/places.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <ranges>

#include "base/core/random.h"
#include "service/store/viewing_record.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Date kFriday{1'800'000'000s};
constexpr std::uint8_t kTv = 0;
constexpr std::uint8_t kPhone = 1;
constexpr std::uint8_t kUnusedScreen = 9;

// One session of a box or a player. It is the next save that the session will send.
struct Player : Save {
  Player(std::uint8_t its_screen, Date opened)
      : Save{.session = mix(opened.time_since_epoch().count()),
             .began = opened,
             .screen = its_screen,
             .touched = opened} {}

  Save reaches(FrameIndex its_frame, Date when) {
    ++sequence;
    frame = its_frame;
    date = when;
    grant = {session, began, began + 12h, began,
             parting != Parting::kNone ? SessionEnd::kQuit : SessionEnd::kNotYet};
    return static_cast<const Save&>(*this);
  }
};

class PlaceRules : public testing::Test {
 protected:
  SaveOutcome store(const Save& save) { return record.save(save, save.date); }
  FrameIndex opens_at(std::uint8_t screen, Date now = kFriday + 2h) const {
    return record.places.for_opening(screen, now)->place.resume_frame();
  }

  ViewingRecord record;
};

TEST_F(PlaceRules, AnEstimateServesOnlyItsOwnScreenAndLeavesTheFactToChoose) {
  Player box(kTv, kFriday);
  store(box.reaches(2253, kFriday + 1min));
  Player mpv(kTv, kFriday + 2min);
  mpv.evidence = Evidence::kFetched;
  mpv.finished = true;
  store(mpv.reaches(2999, kFriday + 3min));
  EXPECT_EQ(opens_at(kTv), 0);
  EXPECT_EQ(opens_at(kPhone), 2253);
  EXPECT_EQ(record.places.frame(), 2253);
  EXPECT_EQ(record.places.choices().back()->place, Place{2253});
}

TEST_F(PlaceRules, ABoxThatRebootsHeedsAGuideButNoOtherScreen) {
  Player box(kTv, kFriday);
  store(box.reaches(1000, kFriday + 1min));
  store(Player(kPhone, kFriday + 2min).reaches(2000, kFriday + 3min));
  EXPECT_EQ(opens_at(kTv), 1000);
  Player guide(kUnusedScreen, kFriday + 4min);
  guide.origin = Origin::kChosen;
  store(guide.reaches(3000, kFriday + 4min));
  EXPECT_EQ(opens_at(kTv), 3000);

  store(box.reaches(1100, kFriday + 5min));
  store(Player(kPhone, kFriday + 6min).reaches(2100, kFriday + 7min));
  EXPECT_EQ(opens_at(kTv), 1100);
}

TEST_F(PlaceRules, AFilmThatWasRemovedIsAtTheStartOfAnEditionThatIsShifted) {
  store(Player(kTv, kFriday).reaches(1000, kFriday + 1min));
  Player guide(kUnusedScreen, kFriday + 2min);
  guide.origin = Origin::kRemoved;
  store(guide.reaches(0, kFriday + 2min));
  Title recut;
  recut.timeline.extent.end = 5000;
  recut.place_shift = 300;
  EXPECT_EQ(record.places.for_opening(kTv, kFriday + 1h)->in(recut).frame, 0);
}

TEST_F(PlaceRules, ExpiryNeverBringsBackAPlaceThatWasOvertaken) {
  Player paused(kTv, kFriday);
  store(paused.reaches(1005, kFriday + 1min));
  Player phone(kPhone, kFriday + 2min);
  phone.finished = true;
  phone.parting = Parting::kClosed;
  store(phone.reaches(2999, kFriday + 3min));
  paused.parting = Parting::kClosed;
  record.save(paused.reaches(1005, kFriday + 1min), kFriday + 1h);

  record.places.expire(kFriday + 30min, kFriday + 2h);
  EXPECT_EQ(opens_at(kTv), 0);
  record.places.expire(kFriday + 90min, kFriday + 3h);
  EXPECT_TRUE(record.places.empty());
}

TEST_F(PlaceRules, ATabThatReconnectedByItselfAndIsClosedYieldsToAScreenThatPlayedBefore) {
  Player box(kTv, kFriday + 1min);
  store(box.reaches(5000, kFriday + 2min));
  Player tab(kPhone, kFriday + 3min);
  tab.attendance = Attendance::kUnattended;
  tab.parting = Parting::kViewerLeft;
  Save closed = tab.reaches(700, kFriday + 4min);
  closed.grant = {tab.session, kFriday, kFriday + 12h, tab.began, SessionEnd::kQuit};
  store(closed);
  EXPECT_EQ(opens_at(kUnusedScreen), 5000);
}

TEST_F(PlaceRules, AnEstimateIsBetterThanStartingOver) {
  Player safari(kPhone, kFriday);
  safari.evidence = Evidence::kFetched;
  store(safari.reaches(900, kFriday + 1min));
  EXPECT_EQ(opens_at(kTv), 900);
}

TEST_F(PlaceRules, AFinishedFilmKeepsItsFrameAndStartsOver) {
  Player box(kTv, kFriday);
  box.finished = true;
  store(box.reaches(2999, kFriday + 2min));
  EXPECT_EQ(opens_at(kPhone), 0);
  EXPECT_EQ(record.places.own(kTv)->place.frame, 2999);
}

TEST_F(PlaceRules, ABoxThatNeverClosedGoesOnFromItsOwnPlaceForHalfADay) {
  store(Player(kTv, kFriday).reaches(100, kFriday + 1min));
  EXPECT_EQ(store(Player(kPhone, kFriday).reaches(5000, kFriday + 2min)), SaveOutcome::kCommitted);
  EXPECT_EQ(opens_at(kTv), 100);
  EXPECT_EQ(opens_at(kTv, kFriday + 13h), 5000);
}

TEST_F(PlaceRules, TheLastSecondsOfASessionDoNotUndoTheNextOnItsScreen) {
  Player old(kTv, kFriday);
  store(Player(kTv, kFriday + 60s).reaches(5000, kFriday + 61s));
  EXPECT_EQ(store(old.reaches(350, kFriday + 66s)), SaveOutcome::kSuperseded);
  old.attendance = Attendance::kUnattended;
  old.parting = Parting::kClosed;
  EXPECT_EQ(store(old.reaches(370, kFriday + 1h)), SaveOutcome::kSuperseded);
  EXPECT_EQ(opens_at(kTv), 5000);
  EXPECT_EQ(opens_at(kPhone), 5000);
  EXPECT_TRUE(record.recall(kTv).grant.value().is_open());
}

TEST_F(PlaceRules, ASessionThatWasNeverStoppedTakesItsScreenBack) {
  Player old(kTv, kFriday);
  store(Player(kTv, kFriday + 60s).reaches(5000, kFriday + 61s));
  EXPECT_EQ(store(old.reaches(2000, kFriday + 80s)), SaveOutcome::kCommitted);
  EXPECT_EQ(opens_at(kTv), 2000);
}

// Boxes and players come and go on three screens, play with and without a viewer, and close or lose
// power. Each save reaches the store any number of times, at any later moment. The model keeps
// every save that has arrived in the order in which it truly happened, and has no slots or numbers.
class Evening {
 public:
  // Spoils each save on its way to the real store, as a store that ignored a rule would.
  using Sabotage = void (*)(Save&);

  explicit Evening(std::uint64_t seed) : random_(seed) {}

  bool agrees_with_the_model(Sabotage sabotage) {
    act();
    for (int step = 0; step < 600; ++step) {
      now_ += random_.chance(0.01) ? 13h : Date::duration(1 + random_.next() % 5'000);
      if (random_.chance(0.5)) act();
      if (random_.chance(0.7)) deliver(sabotage);
      for (const int screen : {0, 1, 2, int{kUnusedScreen}}) {
        const SavedPlace* found = record_.places.for_opening(screen, now_);
        const FrameIndex given = found == nullptr ? -1 : found->place.frame;
        if (given != expected(screen)) return false;
      }
    }
    return true;
  }

 private:
  struct Arrived {
    Save save;
    Date at;
  };

  void act() {
    Player& player = players_[random_.next() % players_.size()];
    if (player.parting != Parting::kNone || random_.chance(0.05)) {
      player = Player(player.screen, now_);
    }
    if (random_.chance(0.15)) player.evidence = evidence_numbered(random_.next() % 3);
    if (random_.chance(0.15)) player.attendance = Attendance::kUnattended;
    if (random_.chance(0.2)) {
      player.attendance = Attendance::kAttended;
      player.touched = now_;
    }
    player.finished = random_.chance(0.05);
    if (random_.chance(0.3)) {
      player.parting = sent_.size() % 3 != 0 ? Parting::kViewerLeft : Parting::kClosed;
      if (sent_.size() % 2 != 0) player.attendance = Attendance::kUnattended;
    }
    sent_.push_back(player.reaches(std::ssize(sent_) + 1, now_));
  }

  void deliver(Sabotage sabotage) {
    const std::size_t back = random_.next() % (random_.chance(0.7) ? 4 : sent_.size());
    Save save = sent_[sent_.size() - 1 - std::min(back, sent_.size() - 1)];
    arrived_.try_emplace(save.date, Arrived{save, now_});
    sabotage(save);
    record_.save(save, now_);
  }

  const Arrived* last(const std::function<bool(const Save&)>& counts) const {
    for (const Arrived& one : arrived_ | std::views::values | std::views::reverse) {
      if (counts(one.save)) return &one;
    }
    return nullptr;
  }

  // No two saves have the same frame.
  FrameIndex expected(int screen) const {
    const auto is_fact = [](const Save& save) { return save.evidence != Evidence::kFetched; };
    const Arrived* chosen = last([&](const Save& save) { return save.screen == screen; });
    if (chosen == nullptr || chosen->save.parting != Parting::kNone || now_ >= chosen->at + 12h) {
      chosen = last([&](const Save& save) {
        return save.screen == screen || (is_fact(save) && save.attendance == Attendance::kAttended);
      });
      const auto last_fact = [&](int of) {
        return last([&](const Save& save) { return save.screen == of && is_fact(save); });
      };
      Date last_act = chosen == nullptr ? Date::max() : chosen->save.date;
      if (chosen != nullptr && is_fact(chosen->save)) {
        const Arrived* latest = last_fact(chosen->save.screen);
        if (latest->save.parting == Parting::kViewerLeft) chosen = latest;
      }
      for (const Player& player : players_) {
        const Arrived* left = last_fact(player.screen);
        if (left == nullptr || left->save.parting != Parting::kViewerLeft ||
            left->save.began <= last_act) {
          continue;
        }
        last_act = left->save.began;
        chosen = left;
      }
    }
    if (chosen == nullptr) chosen = last(is_fact);
    if (chosen == nullptr) chosen = last([](const Save&) { return true; });
    return chosen == nullptr ? -1 : chosen->save.frame;
  }

  Random random_;
  Date now_ = kFriday;
  std::array<Player, 3> players_{{{0, kFriday}, {1, kFriday}, {2, kFriday}}};
  std::vector<Save> sent_;
  std::map<Date, Arrived> arrived_;
  ViewingRecord record_;
};

class PlaceModel : public testing::TestWithParam<int> {
 protected:
  static bool passes(Evening::Sabotage sabotage) {
    return Evening(GetParam()).agrees_with_the_model(sabotage);
  }
};

TEST_P(PlaceModel, EveryScreenOpensWhereTheRulesSay) {
  EXPECT_TRUE(passes([](Save&) {}));
}

TEST_P(PlaceModel, FailsWhenARuleIsBroken) {
  EXPECT_FALSE(passes([](Save& save) { save.evidence = Evidence::kShown; }));
  EXPECT_FALSE(passes([](Save& save) { save.frame = save.finished ? 0 : save.frame; }));
  EXPECT_FALSE(passes([](Save& save) { save.screen = 0; }));
  EXPECT_FALSE(passes([](Save& save) { save.attendance = Attendance::kAttended; }));
  EXPECT_FALSE(passes([](Save& save) { save.parting = std::max(save.parting, Parting::kClosed); }));
  EXPECT_FALSE(passes([](Save& save) { save.parting = Parting::kNone; }));
  EXPECT_FALSE(passes([](Save& save) { save.parting = std::min(save.parting, Parting::kClosed); }));
}

// Here sessions overlap on one screen too.
TEST_P(PlaceModel, TheOrderAndNumberOfArrivalsChangeNothing) {
  Random random(GetParam());
  std::vector<Player> players;
  std::vector<Save> saves;
  Date now = kFriday;
  for (int step = 0; step < 60; ++step) {
    now += Date::duration(1 + random.next() % 4'000);
    if (step % 10 == 0) players.emplace_back(random.next() % 2, now);
    Player& player = players[random.next() % players.size()];
    if (random.chance(0.2)) player.touched = now;
    player.attendance = random.chance(0.3) ? Attendance::kUnattended : Attendance::kAttended;
    player.evidence = evidence_numbered(random.next() % 3);
    saves.insert(saves.end(), 2, player.reaches(step, now));
  }
  const auto merged = [&] {
    ViewingRecord record;
    for (const Save& save : saves) record.save(save, now);
    return record.places;
  };
  const Places in_order = merged();
  for (int round = 0; round < 20; ++round) {
    for (Save& save : saves) std::swap(save, saves[random.next() % saves.size()]);
    EXPECT_EQ(merged(), in_order);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlaceModel, testing::Range(1, 21));

}  // namespace
}  // namespace kvod::store
