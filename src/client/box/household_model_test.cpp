// A household's boxes are used at random, among faults, and held to two rules: a screen is stopped
// only on fresh proof that too many play, and a title that is off view opens only under a grant.
#include <fmt/core.h>

#include <set>

#include "client/box/test_household.h"

namespace kvod::box::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::uint8_t kScreens = 4;
constexpr Duration kStep = 100ms;
constexpr Duration kStoppedWithin = 3s;
constexpr Duration kProofLasts = 7s;
constexpr Duration kRecovery = 5s;  // from a fault, before the two above are counted again

// Each breaks a rule behind the nodes' backs, to show that the checks can fail.
enum class Sabotage : std::uint8_t {
  kNone,
  kTheDeadAnswer,
  kNobodyIsTold,
  kGrantsNeverEnd,
  kGrantsAreLost
};

class Evening : public Household {
 public:
  Evening(std::uint64_t seed, Sabotage sabotage)
      : random_(seed), asides_(seed, 1), sabotage_(sabotage), limit_(1 + seed % 3) {}

  // Returns what was wrong.
  std::vector<std::string> play(int acts) {
    while (acts-- > 0 && wrongs_.empty()) {
      act();
      if (asides_.chance(0.15)) act_aside();
      for (auto steps = 2 + random_.below(40); steps > 0; --steps) step();
    }
    return wrongs_;
  }

 private:
  struct Set {
    Home* home;
    std::uint8_t screen;
    Time grant_ends;
    Time seen_on;
    std::optional<Duration> outnumbered_at;  // by `calm_`
    Duration played_outnumbered{};
    bool closed_in_calm = false;  // so that the store has heard
    bool only_the_store_knows_its_end = false;

    bool is_on() const { return !home->stopped && home->box.state() != State::kIdle; }
    bool is_playing() const {
      return is_on() && !home->nodes.empty() &&
             (home->box.state() != State::kPaused || home->box.command_waits());
    }
  };

  void TestBody() override {}

  void act() {
    const std::uint64_t deed = random_.below(22);
    if (deed < 8) return switch_a_set_on(static_cast<std::uint8_t>(random_.below(kScreens)));
    if (deed < 16) return use_a_set(deed - 8);
    if (deed < 18) return set_licensed(licensed_ = !licensed_);
    calm_from_ = now + kRecovery;
    if (deed == 18) {
      store_back_at_ = now + to_duration(random_.between(1, 12));
    } else if (deed == 19) {
      nodes[random_.below(nodes.size())].start();
    } else if (deed == 20 && now > store_back_at_ + kRecovery) {
      change_cluster_key();
    } else {
      for (Set& set : sets_) set.home->stopped = true;
      now += 7h;
      calm_from_ = now + kRecovery;
    }
  }

  // The newest set's viewing ends in a way that somebody who keeps its grant does not hear of.
  void act_aside() {
    if (sets_.empty() || sets_.back().home->nodes.empty() || now < calm_from_) return;
    Set& set = sets_.back();
    set.is_on() && asides_.chance(0.5) ? close_behind_a_servers_back(set)
                                       : go_on_to_another_film(set);
    switch_a_set_on(set.screen);
  }

  void close_behind_a_servers_back(Set& set) {
    servers.back().stopped = true;
    pass(3s);
    set.home->box.close(now);
    pass(2s);
    servers.back().stopped = false;
    set.only_the_store_knows_its_end = true;
  }

  // After a power cut of every set, since the checks count the screens of one film.
  void go_on_to_another_film(Set& set) {
    for (Set& any : sets_) any.home->stopped = true;
    Options its = options(asides_.below(nodes.size()));
    its.token = token(auth::Terms{set.screen, limit_}, 10'000h);
    Home& home = open_another_film(its);
    pass(3s);
    home.box.close(now);
    pass(1s);
    set.only_the_store_knows_its_end |= home.saves_acknowledged > 0;
  }

  void pass(Duration length) {
    for (const Time until = now + length; now < until;) step();
  }

  void use_a_set(std::uint64_t deed) {
    std::vector<Home*> on;
    for (const Set& set : sets_) {
      if (set.is_on() && !set.home->nodes.empty()) on.push_back(set.home);
    }
    if (on.empty()) return;
    Home& home = *on[random_.below(on.size())];
    if (deed < 2) return home.box.close(now);
    if (deed < 4) return home.box.pause(now);
    if (deed < 6) return home.box.play(now);
    home.stopped = true;
    if (deed == 6) return;
    nodes[raw(home.nodes.back())].start();
    calm_from_ = now + kRecovery;
  }

  // Whether the screen's grant is open, if the rule leaves no doubt.
  std::optional<bool> has_grant(const Set* last) const {
    if (last == nullptr || now > last->grant_ends + 1min) return false;
    if (last->only_the_store_knows_its_end) {
      return now >= calm_from_ ? std::optional(false) : std::nullopt;
    }
    if (last->home->ending) return last->closed_in_calm ? std::optional(false) : std::nullopt;
    return last->home->saves_acknowledged > 0 ? std::optional(true) : std::nullopt;
  }

  void switch_a_set_on(std::uint8_t screen) {
    const Set* last = nullptr;
    for (const Set& set : sets_) {
      if (set.screen == screen && !set.home->nodes.empty()) last = &set;
    }
    const std::optional<bool> admits = licensed_ ? true : has_grant(last);
    const bool is_calm = now >= calm_from_;
    Options its = options(random_.below(nodes.size()));
    its.token = token(auth::Terms{screen, limit_}, 10'000h);
    const bool resumes = is_calm && random_.chance(0.5);
    Home& home = watch(its, resumes ? std::nullopt : std::optional<FrameIndex>(0));
    const Time ends = licensed_ || last == nullptr ? now + auth::Grant::kLasts : last->grant_ends;
    sets_.push_back({&home, screen, ends, now});
    while (home.box.state() == State::kOpening) step();
    if (admits == false && !home.refusal) wrong(screen, "was let in with no grant");
    if (admits == true && home.refusal && is_calm) wrong(screen, "was refused");
  }

  void step() {
    memory().available = now >= store_back_at_;
    calm_from_ = std::max(calm_from_, store_back_at_ + kRecovery);
    if (now >= calm_from_) calm_ += kStep;
    break_a_rule();
    for (const Time until = now + kStep; now < until; run(1ms)) {
      if (sabotage_ == Sabotage::kNobodyIsTold) memory().stop_list.households.clear();
    }
    std::set<std::uint8_t> newer_playing;
    for (auto set = sets_.rbegin(); set != sets_.rend(); ++set) {
      check(*set, newer_playing.size() >= limit_ || newer_playing.contains(set->screen));
      if (set->is_playing()) newer_playing.insert(set->screen);
    }
  }

  void check(Set& set, bool is_outnumbered) {
    if (is_outnumbered) set.outnumbered_at = calm_;
    const bool counts = is_outnumbered && set.is_playing() && now >= calm_from_;
    set.played_outnumbered = counts ? set.played_outnumbered + kStep : Duration();
    if (set.played_outnumbered > kStoppedWithin) wrong(set.screen, "played on, one too many");
    if (set.is_on()) set.seen_on = now;
    if (now == set.seen_on + 1s) set.closed_in_calm = set.seen_on >= calm_from_;
    if (now != set.seen_on + kStep) return;
    const bool is_proven = set.outnumbered_at >= calm_ - kProofLasts;
    if (set.home->ending == CloseReason::kDisplaced && !is_proven) {
      wrong(set.screen, "was stopped with no proof");
    }
    if (set.home->ending == CloseReason::kGrantEnded && set.home->saves_acknowledged > 0) {
      wrong(set.screen, "lost its grant");
    }
  }

  void break_a_rule() {
    const store::Date date(floor<std::chrono::milliseconds>(now.time_since_epoch()));
    for (auto& [viewing, record] : memory().viewings()) {
      if (sabotage_ == Sabotage::kGrantsAreLost) {
        std::erase_if(record.grants, [](const auto& grant) { return grant.second.is_open(); });
      }
      if (sabotage_ != Sabotage::kGrantsNeverEnd) continue;
      for (auto& [screen, grant] : record.grants) grant.ends = date + auth::Grant::kLasts;
    }
    const auto listed = memory().stop_list.households.find(kFamily);
    if (sabotage_ != Sabotage::kTheDeadAnswer || listed == memory().stop_list.households.end()) {
      return;
    }
    for (const store::Household::Seat& seat : listed->second.seats) {
      const store::Presence presence{seat.opened, seat.node, seat.arrived, {{seat.opened, date}}};
      saboteur_.report(
          {.name = seat.session, .screen = seat.screen, .screens = limit_, .presence = presence},
          [](Time) {});
    }
  }

  void wrong(int screen, std::string_view what) {
    wrongs_.push_back(fmt::format("at {:.1f} s screen {} {}", to_seconds(now), screen, what));
  }

  Random random_;
  Random asides_;
  Sabotage sabotage_;
  std::uint8_t limit_;
  store::MemoryStore::Client saboteur_{memory()};
  std::deque<Set> sets_;  // in the order in which they were switched on
  bool licensed_ = true;
  Time store_back_at_{};
  Time calm_from_{};
  Duration calm_{};  // a clock that stands still during faults
  std::vector<std::string> wrongs_;
};

constexpr int kActs = 60;
constexpr std::uint64_t kSeeds = 24;

TEST(HouseholdModel, KeepsBothRules) {
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    EXPECT_THAT(Evening(seed, Sabotage::kNone).play(kActs), testing::IsEmpty()) << "seed " << seed;
  }
}

std::vector<std::string> first_wrongs(Sabotage sabotage) {
  std::vector<std::string> wrongs;
  for (std::uint64_t seed = 1; seed <= kSeeds && wrongs.empty(); ++seed) {
    wrongs = Evening(seed, sabotage).play(kActs);
  }
  return wrongs;
}

TEST(HouseholdModel, FailsWhenEitherRuleIsBroken) {
  EXPECT_THAT(first_wrongs(Sabotage::kTheDeadAnswer), Contains(HasSubstr("with no proof")));
  EXPECT_THAT(first_wrongs(Sabotage::kNobodyIsTold), Contains(HasSubstr("one too many")));
  EXPECT_THAT(first_wrongs(Sabotage::kGrantsNeverEnd), Contains(HasSubstr("with no grant")));
  EXPECT_THAT(first_wrongs(Sabotage::kGrantsAreLost),
              Contains(testing::ContainsRegex("refused|lost its grant")));
}

}  // namespace
}  // namespace kvod::box::test
