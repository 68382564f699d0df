#include "film/capture/feed/rtp.h"

#include <gmock/gmock.h>

#include <boost/endian/conversion.hpp>

#include "base/core/random.h"

namespace kvod::capture {
namespace {

using testing::ElementsAre;

class Sequencer : public testing::Test {
 protected:
  void hear(int number, std::uint32_t contents, Seconds at = 0, std::uint8_t source = 1) {
    Bytes datagram{0x80, 33, 0, 0, 0, 0, 0, 0, 0, 0, 0, source, 0, 0, 0, 0};
    boost::endian::store_big_u16(&datagram[2], number);
    boost::endian::store_big_u32(&datagram[12], contents);
    sequencer_.add(datagram, Time(to_duration(at)));
  }
  std::vector<std::uint32_t> passed() {
    std::vector<std::uint32_t> all;
    while (const auto payload = sequencer_.next_payload()) {
      all.push_back(boost::endian::load_big_u32(payload->data()));
    }
    return all;
  }

  RtpSequencer sequencer_;
};

TEST_F(Sequencer, UndoesAnyShuffleAndRepeatsAcrossAWrap) {
  Random random(1);
  std::multimap<Seconds, int> arrivals{{0, 0}};
  std::vector<std::uint32_t> sent{0};
  for (int number = 1; number < 20'000; ++number) {
    if (random.below(100) == 0) continue;
    sent.push_back(number);
    arrivals.emplace(number / 1e3 + random.between(0, 0.15), number);
    if (random.below(10) == 0) arrivals.emplace(number / 1e3 + random.between(0, 3), number);
  }
  for (const auto& [at, number] : arrivals) hear(60'000 + number, number, at);
  sequencer_.give_up_waiting();
  EXPECT_EQ(passed(), sent);
}

TEST_F(Sequencer, WaitsOnlySoLongForALostDatagramAndThenDropsIt) {
  hear(1, 1);
  hear(3, 3);
  EXPECT_THAT(passed(), ElementsAre(1));
  hear(4, 4, 0.21);
  hear(2, 2, 0.22);
  hear(5, 5, 0.23);
  EXPECT_THAT(passed(), ElementsAre(3, 4, 5));
}

TEST_F(Sequencer, LosesNothingOfASenderThatCountsAnewOrNotAtAll) {
  hear(7, 1);
  hear(8, 2);
  hear(7, 3);
  hear(7, 4);
  hear(0, 5);
  hear(500, 6, 0, 2);
  EXPECT_THAT(passed(), ElementsAre(1, 2, 3, 4, 5, 6));
}

TEST_F(Sequencer, GoesOnAfterOneWildNumber) {
  hear(1, 1);
  hear(5000, 0);
  for (int number = 2; number < 5; ++number) hear(number, number, number);
  EXPECT_THAT(passed(), ElementsAre(1, 2, 0, 3, 4));
}

}  // namespace
}  // namespace kvod::capture
