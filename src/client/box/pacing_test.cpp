// What a box makes of film that arrives in paced trains.
#include <gmock/gmock.h>

#include "client/box/playback.h"
#include "film/media/seal.h"
#include "protocol/transport/parity.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;

// Plays the part of a node that grants the opening, and then sends at the pace that it is told.
class Paced : public testing::Test, Observer, wire::Network {
 protected:
  static constexpr std::size_t kPackets = 240;
  static constexpr std::size_t kTrain = 24;

  void open(FrameIndex frame) {
    wire::Hub listed;
    listed.add_nodes();
    hub_.learn(listed, kNode);
    playback.emplace(now_, Playback::Setup{1, title_, frame}, options_, hub_, uplink_,
                     harm_reports_, static_cast<Observer&>(*this));
    grant(1);
  }

  // From far away.
  void jump(FrameIndex frame) {
    open(kFarBlock * 12);
    send_blocks(2, 60ms, false, 0, kFarBlock);
    playback->jump(now_, frame);
    playback->advance(now_);
    began_ = now_;
    grant(2);
  }

  void grant(std::uint32_t command) {
    wire::ToBox message;
    wire::Status& status = *message.mutable_status();
    status.set_session(1);
    status.set_granted(command);
    status.set_ticket("ticket");
    status.set_key(title_.key.data(), title_.key.size());
    playback->receive(now_, kNode, message);
    playback->advance(now_);
  }

  void send_blocks(BlockIndex count, Duration each, bool lossy = false, std::size_t parity = 0,
                   BlockIndex first = 0) {
    for (BlockIndex index = first; index < first + count; ++index) {
      const wire::BlockRef block =
          media::seal(title_.key, {title_.id, wire::Track::kPlay, index},
                      Bytes(kPackets * wire::kMaxPayload - wire::kTagBytes));
      for (std::size_t slot = 0; slot < kPackets; ++slot) {
        if (slot % kTrain == 0) wait(each * kTrain / kPackets);
        if (!lossy || slot != 1) {
          playback->receive(now_, kNode, wire::Packets::read(block->datagram(slot)).value());
        }
      }
      const wire::BlockRef mending = transport::make_parity(*block, 0, parity);
      for (std::size_t slot = 0; slot < parity; ++slot) {
        playback->receive(now_, kNode, wire::Packets::read(mending->datagram(slot)).value());
      }
      playback->receive(now_, kNode, wire::Packets::read(block->datagram(1)).value());
    }
  }

  std::optional<Playback> playback;
  std::optional<Duration> started_after;
  int stalls = 0;
  int whole_blocks_asked = 0;

 private:
  static constexpr Address kNode{1, 1};
  static constexpr BlockIndex kFarBlock = 500;

  void wait(Duration length) {
    const Time until = now_ + length;
    while (playback->deadline() < until) {
      playback->advance(now_ = std::max(now_, playback->deadline()));
    }
    now_ = until;
  }

  void presented(const FrameRun& run) override {
    if (!started_after && run.first < kFarBlock) started_after = run.first_at - began_;
  }
  void stalled(Time /*now*/, FrameIndex /*frame*/, Duration /*held*/) override { ++stalls; }
  void send(Address /*to*/, ByteView datagram) override {
    const Bytes bytes = auth::Envelope::read(datagram)->open(token_.signature, datagram).value();
    wire::FromBox message;
    wire::parse(bytes, message);
    for (const wire::Hole& hole : message.fetch().holes()) {
      if (hole.packets().empty() && hole.block() > arriving_) ++whole_blocks_asked;
    }
  }
  bool inspect(const wire::BlockName& name, ByteView /*plaintext*/) override {
    arriving_ = name.index + 1;
    return true;
  }
  void send(Address /*to*/, wire::Train /*train*/) override {}
  void join(Address /*group*/, Address /*source*/) override {}
  void leave(Address /*group*/) override {}

  Time now_{1s};
  Time began_ = now_;
  BlockIndex arriving_ = 0;
  Title title_{.id = TitleId{7}, .timeline = {.extent = {.end = 10'000}}};
  Options options_{.access_nodes = {kNode}};
  auth::Token token_ = auth::Token::issue(auth::Keys::from_seed(1), {});
  Uplink uplink_{token_, 1, *this};
  Hub hub_{{kNode}};
  HarmReports harm_reports_{hub_, uplink_};
};

TEST_F(Paced, AQuickStartDoesNotWaitForItsSecondBlock) {
  jump(9);  // 120 ms from the end of its block
  send_blocks(4, 60ms);
  EXPECT_LE(started_after.value_or(1s), 67ms);
  EXPECT_EQ(stalls, 0);
}

TEST_F(Paced, AnOpeningWaitsForOneWholeBlockAndNoLonger) {
  open(0);
  send_blocks(4, 60ms);
  EXPECT_LE(started_after.value_or(1s), 67ms);
  EXPECT_EQ(stalls, 0);
}

TEST_F(Paced, AnOpeningNearTheEndOfABlockWaitsForTheNextAndNoLonger) {
  open(9);
  send_blocks(4, 60ms);
  EXPECT_LE(started_after.value_or(1s), 127ms);
  EXPECT_EQ(stalls, 0);
}

TEST_F(Paced, AnOpeningDoesNotTrustThePace) {
  open(9);
  send_blocks(1, 60ms);
  send_blocks(3, 200ms, false, 0, 1);
  EXPECT_EQ(stalls, 0);
}

TEST_F(Paced, AStartAtTheEndOfABlockWaitsUntilTheNextWillBeInTime) {
  jump(11);
  send_blocks(4, 60ms);
  EXPECT_GE(started_after, 100ms);
  EXPECT_LT(started_after, 120ms);
  EXPECT_EQ(stalls, 0);
}

TEST_F(Paced, OnALineThatLosesPacketsAStartLeavesTimeForARepair) {
  jump(9);
  send_blocks(4, 60ms, true);
  EXPECT_GE(started_after, 96ms);
}

TEST_F(Paced, AmpleParityOnTheFirstBlockSparesAStartThatWait) {
  jump(9);
  send_blocks(4, 60ms, true, 12);
  EXPECT_LE(started_after.value_or(1s), 67ms);
  EXPECT_EQ(stalls, 0);
}

TEST_F(Paced, ScantParityDoesNot) {
  jump(9);
  send_blocks(4, 60ms, true, 4);
  EXPECT_GE(started_after, 96ms);
}

TEST_F(Paced, ASlowStartWaitsLongerAndAsksForNothingThatIsOnItsWay) {
  open(5);  // 280 ms from the end of its block
  send_blocks(8, 400ms);
  EXPECT_GT(started_after, 500ms);
  EXPECT_EQ(stalls, 0);
  EXPECT_EQ(whole_blocks_asked, 0);
}

}  // namespace
}  // namespace kvod::box
