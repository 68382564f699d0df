// The room of HLS players that leave in mid-film.
#include <gtest/gtest-spi.h>

#include "client/gateway/test_players.h"

namespace kvod::gateway::test {
namespace {

class PlayersRoom : public box::test::Field {
 protected:
  PlayersRoom() {
    const ServiceGroup street{
        .name = "street", .subnets = {{0x0A040000, 16}}, .streams = from_streams(10)};
    for (int count = 0; count < 2; ++count) add_node("pair", 100, {street});
    block_bytes = 1500;
    run(3s);
  }

  // How many newcomers get in, once as many players as fit have come and gone.
  int room_after_players_that_say(HlsPlayer::Says says) {
    EXPECT_GT(fill(says), 3);
    play(30s);  // for the leases of repair to settle
    fill(says);
    play(2s);
    for (HlsPlayer& player : players_) {
      player.quit();
      player.mode = Device::Mode::kOff;
    }
    play(30s);
    return fill(says);
  }

  int fill(HlsPlayer::Says says) {
    for (int admitted = 0;; ++admitted) {
      const box::Options its = options(kFirst + players_.size() % 2);
      HlsPlayer& player = players_.emplace_back(*this, its, Sabotage::kNone, says);
      player.mode = Device::Mode::kPlaying;
      player.switch_on();
      play(2s);
      if (player.stopped_by) {
        EXPECT_EQ(player.stopped_by->refusal, box::Refusal::kNoRoom);
        return admitted;
      }
      player.press({Button::kJump, 800.0 * static_cast<double>(players_.size())});
      play(2s);
    }
  }

  void play(Duration length) {
    for (const Time until = now + length; now < until; run(40ms)) {
      for (HlsPlayer& player : players_) player.advance(40ms, true);
    }
  }

 private:
  static constexpr std::size_t kFirst = 3;  // of the pair

  std::list<HlsPlayer> players_;
};

TEST_F(PlayersRoom, IsFreedWhenTheySayGoodbye) {
  EXPECT_GT(room_after_players_that_say(HlsPlayer::Says::kPlace), 3);
}

// An open bug: they ask for nothing, just as players do that are paused behind a proxy.
TEST_F(PlayersRoom, ExpectedToFailIsFreedWhenPlainPlayersLeave) {
  const int newcomers = room_after_players_that_say(HlsPlayer::Says::kNothing);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(newcomers, 3), "newcomers");
  play(3min);
  EXPECT_GT(fill(HlsPlayer::Says::kNothing), 3);
}

}  // namespace
}  // namespace kvod::gateway::test
