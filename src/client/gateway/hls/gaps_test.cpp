// Film that never comes, on real boxes and nodes.
#include <gtest/gtest-spi.h>

#include "client/gateway/test_players.h"

namespace kvod::gateway::test {
namespace {

using hls::SegmentIndex;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::IsSupersetOf;

// A segment is two blocks.
class HlsGaps : public box::test::Field {
 protected:
  void lose(BlockIndex first, BlockIndex end) {
    for (box::test::Node& node : nodes) {
      node.plant_loss = [=](Address /*peer*/, ByteView datagram) {
        const auto header = wire::read_header(datagram);
        return header && header->block.index >= first && header->block.index < end;
      };
    }
  }
  void record_for(Duration length) {
    Title programme = *directory.find("film");
    programme.timeline.extent.live_since = to_date(1);
    directory.put(programme);
    run(length);
  }
  void open_at(SegmentIndex segment) {
    player.mode = Device::Mode::kPlaying;
    const FrameIndex frame = kTimeline.first_frame(segments.first_block(segment));
    player.press({Button::kJump, static_cast<double>(frame)});
    player.connect(box::Opening::kReconnect);
  }
  bool reaches(SegmentIndex segment, Duration within) {
    for (const Time until = now + within; now < until; run(20ms)) {
      player.advance(20ms, true);
      if (*player.picture > segments.start_of(segment) + 0.1) return true;
    }
    return false;
  }

  const hls::Segments segments{kTimeline};
  HlsPlayer player{*this, options(), Sabotage::kNone, HlsPlayer::Says::kNothing};
};

TEST_F(HlsGaps, AViewingThatOpensAtALostBlockBeginsWithItsSlate) {
  lose(200, 201);
  open_at(100);
  EXPECT_TRUE(reaches(100, 3s));
  EXPECT_TRUE(reaches(110, 11s));
  EXPECT_THAT(player.slates, ElementsAre(100));
}

TEST_F(HlsGaps, ARunOfLostBlocksIsPassedAtTheSpeedOfPlay) {
  lose(20, 60);
  open_at(0);
  EXPECT_TRUE(reaches(10, 15s));
  EXPECT_TRUE(reaches(40, 31s));
  EXPECT_EQ(player.slates.size(), 20);
  EXPECT_THAT(player.slates, IsSupersetOf({10, 29}));
}

TEST_F(HlsGaps, ExpectedToFailTheFirstSlateOfARunIsAsPromptAsThatOfOneBlock) {
  lose(200, 240);
  open_at(100);
  const bool is_prompt = reaches(100, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_prompt), "is_prompt");
  EXPECT_TRUE(reaches(100, 2s));
}

TEST_F(HlsGaps, ALostEndIsSlates) {
  lose(kTimeline.blocks() - 8, kTimeline.blocks());
  open_at(segments.count() - 10);
  EXPECT_TRUE(reaches(segments.count() - 1, 18s));
}

TEST_F(HlsGaps, ALineThatBringsNoFilmDoesNotCarryThePlaceFarOff) {
  lose(20, kTimeline.blocks());
  open_at(0);
  EXPECT_FALSE(reaches(50, 2min));
  lose(0, 0);
  EXPECT_TRUE(reaches(50, 15s));
}

TEST_F(HlsGaps, ARecordingThatIsStoredLateCostsNoFilm) {
  record_for(20s);
  lose(20, kTimeline.blocks());
  open_at(0);
  EXPECT_TRUE(reaches(5, 10s));
  EXPECT_FALSE(reaches(12, 18s));
  lose(0, 0);
  EXPECT_TRUE(reaches(15, 15s));
  EXPECT_THAT(player.slates, IsEmpty());
}

TEST_F(HlsGaps, ARunOfLostBlocksInARecordingIsPassedOnceThereIsFilmBeyondIt) {
  record_for(40s);
  lose(20, 60);
  open_at(0);
  EXPECT_TRUE(reaches(10, 20s));
  EXPECT_TRUE(reaches(40, 31s));
  EXPECT_EQ(player.slates.size(), 20);
}

class HlsOutage : public HlsGaps, public testing::WithParamInterface<int> {};

TEST_P(HlsOutage, ThatBeginsWithAJumpCostsNoFilm) {
  open_at(0);
  EXPECT_TRUE(reaches(2, 5s));
  for (auto& server : servers) server.stopped = true;
  reaches(100, GetParam() * 1ms);
  player.press({Button::kJump, static_cast<double>(kTimeline.first_frame(200))});
  EXPECT_FALSE(reaches(100, 15s));
  for (auto& server : servers) server.stopped = false;
  EXPECT_TRUE(reaches(105, 20s));
  EXPECT_THAT(player.slates, IsEmpty());
}

TEST_F(HlsGaps, NodesThatStandStillJustAfterGrantingAJumpCostNoFilm) {
  open_at(0);
  EXPECT_TRUE(reaches(2, 5s));
  lose(200, kTimeline.blocks());
  player.press({Button::kJump, static_cast<double>(kTimeline.first_frame(200))});
  reaches(100, 300ms);
  for (auto& node : nodes) node.stopped = true;
  lose(0, 0);
  reaches(100, 3s);
  for (auto& node : nodes) node.stopped = false;
  EXPECT_TRUE(reaches(105, 20s));
  EXPECT_THAT(player.slates, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(MsBefore, HlsOutage, testing::Values(0, 200, 1000));

TEST_F(HlsGaps, AnOutageOfEveryServerCostsNoFilm) {
  open_at(0);
  EXPECT_TRUE(reaches(5, 7s));
  for (auto& server : servers) server.stopped = true;
  EXPECT_FALSE(reaches(30, 40s));
  for (auto& server : servers) server.stopped = false;
  EXPECT_TRUE(reaches(30, 30s));
  EXPECT_THAT(player.slates, IsEmpty());
}

}  // namespace
}  // namespace kvod::gateway::test
