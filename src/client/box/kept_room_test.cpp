// The room that is kept for a screen between two of its sessions.
#include <gtest/gtest-spi.h>

#include <ranges>

#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

// A pair of nodes, whose homes are all in one service group.
class KeptRoom : public Field {
 protected:
  explicit KeptRoom(double streams = 20) {
    const ServiceGroup street{
        .name = "street", .subnets = {{0x0A040000, 16}}, .streams = from_streams(streams)};
    for (int count = 0; count < 2; ++count) add_node("pair", 100, {street});
    add_title(TitleId{8}, "small", 0.25);
    add_title(TitleId{9}, "large", 2);
    block_bytes = 1500;
    run(3s);
  }

  void add_title(TitleId id, const std::string& name, double streams) {
    directory.put({.id = id, .name = name, .timeline = kTimeline, .rate = from_streams(streams)});
  }

  Home& open(Options box, const std::string& title, FrameIndex frame) {
    box.buffer = 16;
    Home& home = homes.emplace_back(*this, std::move(box));
    home.box.open(now, title, frame);
    run(1500ms);
    return home;
  }

  FrameIndex far_from_all() const { return 800 * static_cast<FrameIndex>(1 + homes.size()); }

  // Returns how many were admitted.
  int fill_with(const std::string& title) {
    int admitted = 0;
    while (!open(options(kFirst + homes.size() % 2), title, far_from_all()).refusal) ++admitted;
    return admitted;
  }

  static constexpr std::size_t kFirst = 3;
};

TEST_F(KeptRoom, IsTheSilentBoxsOwnThoughOthersTakeLess) {
  for (int count = 0; count < 10; ++count) open(options(kFirst), "film", far_from_all());
  ASSERT_GT(fill_with("small"), 15);
  run(30s);  // for the leases of repair to settle
  fill_with("small");
  for (int count = 0; count < 10; ++count) homes[count].stopped = true;
  run(10s);
  EXPECT_EQ(fill_with("film"), 0);
}

TEST_F(KeptRoom, IsASuspendedViewingsUnlessItsViewerHasLeft) {
  ASSERT_GT(fill_with("film"), 10);
  run(30s);
  fill_with("film");
  for (int count = 0; count < 4; ++count) homes[count].box.close(now, CloseReason::kSuspended);
  run(10s);
  EXPECT_EQ(fill_with("film"), 0);
  for (int count = 4; count < 8; ++count) {
    homes[count].box.viewer_leaves();
    homes[count].box.close(now, CloseReason::kSuspended);
  }
  run(10s);
  EXPECT_GT(fill_with("film"), 0);
}

TEST_F(KeptRoom, OutlastsARefusedChangeOfFilm) {
  ASSERT_GT(fill_with("film"), 10);
  run(30s);
  fill_with("film");
  for (int count = 0; count < 6; ++count) {
    homes[count].box.open(now, "large", 0);
    run(2s);
    EXPECT_EQ(homes[count].refusal, Refusal::kNoRoom) << count;
    EXPECT_EQ(fill_with("film"), 0) << count;
  }
}

TEST_F(KeptRoom, GoesToTheScreensNextFilm) {
  add_title(TitleId{10}, "sequel", 1);
  ASSERT_GT(fill_with("film"), 10);
  homes[0].box.open(now, "sequel", 0);
  for (int count = 1; count < 5; ++count) homes[count].box.open(now, "small", 800 * count);
  run(3s);
  for (int count = 0; count < 5; ++count) EXPECT_EQ(homes[count].refusal, std::nullopt) << count;
  EXPECT_GE(fill_with("film"), 2);
}

// A box has gone from a large film to a small one with no `close`, and others have taken the room.
class WayBack : public KeptRoom, public testing::WithParamInterface<std::optional<FrameIndex>> {
 protected:
  WayBack() {
    run(12s);
    home.box.open(now, "small", 0);
    run(12s);
    fill_with("film");
    run(30s);
    fill_with("film");
  }

  Options screen = options(kFirst);
  Home& home = open(screen, "large", 0);
};

TEST_P(WayBack, IsJudgedAfterTheFilmBetweenIsClosed) {
  home.box.close(now);
  run(2s);
  home.box.open(now, "large", GetParam());
  run(3s);
  EXPECT_EQ(home.refusal, Refusal::kNoRoom);
}

TEST_P(WayBack, IsJudgedAtANodeThatDidNotServeTheFilmBetween) {
  home.stopped = true;
  screen.access_nodes = {nodes[kFirst + 1].address};
  ++screen.seed;
  Home& again = homes.emplace_back(*this, screen);
  again.box.open(now, "large", GetParam());
  run(3s);
  EXPECT_EQ(again.refusal, Refusal::kNoRoom);
}

INSTANTIATE_TEST_SUITE_P(ByResumeOrFrame, WayBack, testing::Values(std::nullopt, FrameIndex{0}));

class KeptRoomInAWideStreet : public KeptRoom {
 protected:
  KeptRoomInAWideStreet() : KeptRoom(60) { block_bytes = 6000; }

  void gather_crowd() {
    for (FrameIndex count = 0; count < 70; ++count) {
      const Home& home = watch(options(kFirst + count % 2), 10 * count);
      run(400ms);
      ASSERT_FALSE(home.refusal) << count;
    }
  }

  // Loners fill the street during a crowd's interval.
  void overbook() {
    gather_crowd();
    for (Home& home : homes) home.box.pause(now);
    run(20s);
    const std::size_t crowd = homes.size();
    fill_with("film");
    for (Home& home : homes | std::views::take(crowd)) {
      home.box.play(now);
      run(1100ms);
    }
    run(5s);
  }

  void run_without_multicast(Duration length) {
    for (const Time until = now + length; now < until; run(1ms)) {
      for (Home& home : homes) home.groups.clear();
    }
  }
};

TEST_F(KeptRoomInAWideStreet, IsNotGivenToACrowdThatHasLostItsMulticast) {
  std::deque<Options> loners;
  for (int count = 0; count < 4; ++count) {
    open(loners.emplace_back(options(kFirst)), "film", far_from_all());
  }
  gather_crowd();
  run(10s);
  run_without_multicast(12s);
  ASSERT_GT(std::ranges::count_if(
                homes, [this](const Home& home) { return home.frames.back().first < now - 2s; }),
            5);
  const std::size_t rebooted = homes.size();
  for (std::size_t count = 0; count < loners.size(); ++count) {
    homes[count].stopped = true;
    loners[count].seed += 1000;
    watch(loners[count], homes[count].frames.back().second);
  }
  run_without_multicast(5s);
  for (std::size_t count = rebooted; count < homes.size(); ++count) {
    EXPECT_FALSE(homes[count].frames.empty()) << count;
  }
}

TEST_F(KeptRoomInAWideStreet, LetsACrowdThatHasPausedPlayAgainIfItsStreamsFit) {
  overbook();
  for (const Home& home : homes) {
    if (home.refusal) continue;
    EXPECT_GT(home.frames.back().first, now - 1s);
    EXPECT_TRUE(home.unharmed());
  }
}

TEST_F(KeptRoomInAWideStreet, OnceOverbookedGivesJumpsWhatIsFreeButNoPausedViewersStream) {
  overbook();
  auto loners = homes | std::views::drop(70) |
                std::views::filter([](const Home& home) { return !home.refusal; });
  for (Home& home : loners) home.box.pause(now);
  run(20s);
  for (FrameIndex count = 0; count < 70; ++count) {
    homes[count].box.jump(now, 10'000 + 600 * count);
    run(300ms);
  }
  run(5s);
  for (int count = 0; count < 10; ++count) EXPECT_GE(homes[count].frames.back().second, 10'000);
  for (Home& home : loners) home.box.play(now);
  run(20s);
  for (const Home& home : loners) EXPECT_GT(home.frames.back().first, now - 1s);
}

TEST_F(KeptRoomInAWideStreet, AnswersToBoxesThatWaitFitTheLinksMargin) {
  gather_crowd();
  run_without_multicast(4s);
  double bytes = 0;
  for (Node& node : nodes) {
    node.plant_loss = [&bytes](Address, ByteView datagram) {
      if (!is_film(datagram)) bytes += static_cast<double>(datagram.size());
      return false;
    };
  }
  run_without_multicast(3s);
  const double streams = bytes / 3 / (access::test::kBitrateKbps * 1000 / 8);
  EXPECT_LT(streams, 0.15 * 60);
}

}  // namespace
}  // namespace kvod::box::test
