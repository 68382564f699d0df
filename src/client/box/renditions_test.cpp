#include "client/box/test_household.h"

namespace kvod::box::test {
namespace {

using access::test::kFilm;

constexpr TitleId kMiddle{21};
constexpr TitleId kLeast{22};

class Renditions : public Household {
 protected:
  Renditions() { publish({}); }

  void publish(VideoTraits main, bool retired = false) {
    Title title = *directory.find(kFilm);
    title.first_id = kFilm;
    title.retired = retired;
    title.variants = {{.id = kFilm, .video = main},
                      {.id = kMiddle, .rate = from_streams(0.8)},
                      {.id = kLeast, .rate = from_streams(0.5)}};
    block_bytes = picture_bytes = 2500;
    for (const Variant& variant : title.variants) {
      title.become(variant);
      title.key = {static_cast<std::uint8_t>(variant.id)};
      directory.put(title);
    }
  }

  TitleId choice_of(const Options& its) {
    const Home& home = watch(its);
    run(3s);
    return plays(home) ? home.box.title()->id : TitleId{};
  }

  void switch_and_play(Home& home, TitleId asset, Duration length = 2s) {
    home.box.switch_to(now, asset);
    home.box.play(now);
    run(length);
  }

  static void expect_every_frame(const Home& home, FrameIndex due = 0) {
    EXPECT_TRUE(plays(home));
    EXPECT_EQ(home.box.counters().malformed, 0);
    for (const auto& [time, frame] : home.frames) ASSERT_EQ(frame, due++);
  }
};

TEST_F(Renditions, ABoxTakesTheBestThatItsLineCarries) {
  for (const auto& [line_kbps, asset] : std::map<std::uint32_t, TitleId>{
           {0, kFilm}, {170, kFilm}, {140, kMiddle}, {100, kLeast}, {70, TitleId{}}}) {
    Options its = options();
    its.line_kbps = line_kbps;
    EXPECT_EQ(choice_of(its), asset) << line_kbps;
    EXPECT_EQ(homes.back().refusal == Refusal::kLineTooSlow, asset == TitleId{});
  }
}

TEST_F(Renditions, ABoxTakesTheBestThatItDecodes) {
  publish({VideoCodec::kHevc});
  EXPECT_EQ(choice_of(options()), kMiddle);
  Options modern = options();
  modern.video = VideoSupport::all();
  EXPECT_EQ(choice_of(modern), kFilm);
}

TEST_F(Renditions, SwitchesLoseNoFrameAndLeaveOneRecord) {
  Home& home = switch_on(0);
  for (const TitleId asset : {kLeast, kFilm, kMiddle, kLeast}) {
    switch_and_play(home, asset);
    EXPECT_EQ(nodes[0].logic->view_of(asset, now).sessions.size(), 1);
    EXPECT_EQ(sessions(), 1);
  }
  expect_every_frame(home);
  home.box.close(now);
  run(5s);
  EXPECT_EQ(home.grants.size(), 1);
  EXPECT_EQ(home.saves_acknowledged, home.saves.size());
  ASSERT_EQ(records().size(), 1);
  EXPECT_EQ(records()[0].end, store::SessionEnd::kQuit);
  EXPECT_EQ(switch_on(1, {}, std::nullopt).frames.at(0).second, home.saves.back());
}

TEST_F(Renditions, AViewerSwitchesWhereNoNewcomerIsAdmitted) {
  add_node("small", 12);
  run(1s);
  Home& home = watch(options(3));
  run(2s);
  switch_and_play(home, kLeast);
  for (FrameIndex apart = 5000; !homes.back().refusal; apart += 5000) {
    ASSERT_LT(homes.size(), 15);
    watch(options(3), apart);
    run(4s);
  }
  publish({}, true);
  switch_and_play(home, kFilm, 5s);
  EXPECT_EQ(home.box.title()->id, kFilm);
  expect_every_frame(home);
}

TEST_F(Renditions, ViewersWhoStepDownKeepTheRoomToStepUp) {
  constexpr int kApps = 10;
  constexpr FrameIndex kApart = 3000;
  add_node("small", 16);
  run(1s);
  const auto add_viewer = [this]() -> Home& {
    Home& home = watch(options(3), kApart * std::ssize(homes));
    run(4s);
    return home;
  };
  while (homes.size() < kApps) switch_and_play(add_viewer(), kLeast);
  while (!add_viewer().refusal) ASSERT_LT(homes.size(), 25);
  for (int app = 0; app < kApps; ++app) switch_and_play(homes[app], kFilm);
  for (int app = 0; app < kApps; ++app) expect_every_frame(homes[app], kApart * app);
}

TEST_F(Renditions, ViewersWhoBeginLowAreAdmittedWithTheRoomToStepUp) {
  add_node("small", 16);
  const auto fill = [this](TitleId asset) {
    run(5s);
    std::vector<Home*> admitted;
    while (admitted.size() < 30) {
      Home& home = watch(options(3), 1500 * std::ssize(admitted));
      run(3s);
      if (!plays(home)) break;
      EXPECT_EQ(home.box.title()->id, asset);
      admitted.push_back(&home);
    }
    for (Home* home : admitted) home->box.close(now);
    return admitted.size();
  };
  const std::size_t at_the_best = fill(kFilm);
  publish({VideoCodec::kHevc});
  EXPECT_LE(fill(kMiddle), at_the_best + 1);  // their repair is a little less
}

TEST_F(Renditions, TheGrantOfOneAssetReopensAnother) {
  Options its = options();
  its.line_kbps = 100;
  Home& home = watch(its);
  run(3s);
  home.box.close(now, CloseReason::kSuspended);
  run(1s);
  publish({}, true);
  its.line_kbps = 0;
  ++its.seed;
  Home& next = homes.emplace_back(*this, its);
  next.box.reopen(now, {kFilm, home.grants.at(0)}, 0);
  run(3s);
  expect_every_frame(next);
}

TEST(Switch, AModifiedBoxGetsNoOtherFilmByOne) {
  constexpr TitleId kAnother{8};
  Cluster cluster;
  cluster.directory.put({.id = kAnother, .name = "another", .timeline = kTimeline});
  cluster.run(1s);
  access::test::Box& modified = cluster.viewer(1, 0, 2s);
  ASSERT_EQ(modified.status.granted(), 1);
  modified.want.set_title(raw(kAnother));
  modified.play(0);
  cluster.run(1s);
  EXPECT_EQ(modified.status.granted(), 1);
  EXPECT_TRUE(cluster.node->view_of(kAnother, cluster.now).sessions.empty());
}

class SeededSwitches : public Renditions, public testing::WithParamInterface<int> {};

// Some come faster than a node takes controls, and some while the box looks for another node.
TEST_P(SeededSwitches, OutliveLossAndTheNode) {
  Random random(GetParam());
  Home& home = switch_on(0);
  home.line_loss = loses(0.02);
  const std::array assets{kFilm, kMiddle, kLeast};
  for (int count = 0; count < 60; ++count) {
    nodes[0].stopped = count >= 20 && count < 30;
    if (count == 30) nodes[0].start();
    switch_and_play(home, assets.at(random.below(3)), 1ms * (1 << random.below(12)));
  }
  run(5s);
  EXPECT_EQ(home.box.state(), State::kPlaying);
  EXPECT_EQ(home.box.counters().malformed, 0);
  EXPECT_EQ(std::ssize(home.frames) + home.lost_frames, home.frames.back().second + 1);
  home.box.close(now);
  run(10s);
  EXPECT_EQ(records().size(), 1);
  EXPECT_EQ(sessions(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, SeededSwitches, testing::Range(0, 8));

}  // namespace
}  // namespace kvod::box::test
