#include "service/server/witness.h"

#include <gtest/gtest.h>

namespace kvod::server {
namespace {

using wire::link::Viewing;

class WitnessTest : public testing::Test {
 protected:
  bool say(Viewing::State state, std::uint64_t subscriber, std::uint64_t title,
           std::uint64_t session = 0) {
    Viewing viewing;
    viewing.set_state(state);
    viewing.set_subscriber(subscriber);
    viewing.set_title(title);
    viewing.set_session(session);
    return witness_.hear(now_, viewing).value_or(wire::link::Testimony{}).admitted();
  }

  Witness witness_;
  Time now_{};
};

TEST_F(WitnessTest, VouchesOnlyForThatSubscriberAndTitle) {
  EXPECT_FALSE(say(Viewing::IN_DOUBT, 1, 7));
  EXPECT_FALSE(say(Viewing::IN_DOUBT, 1, 7)) << "asking must not make it so";
  EXPECT_TRUE(say(Viewing::ADMITTED, 1, 7));
  EXPECT_TRUE(say(Viewing::IN_DOUBT, 1, 7));
  EXPECT_FALSE(say(Viewing::IN_DOUBT, 2, 7));
  EXPECT_FALSE(say(Viewing::IN_DOUBT, 1, 8));
}

TEST_F(WitnessTest, OnlyTheNewestSessionsCloseEndsAnAdmission) {
  say(Viewing::ADMITTED, 1, 7, 100);
  say(Viewing::ADMITTED, 1, 7, 101);
  say(Viewing::CLOSED, 1, 7, 100);
  EXPECT_TRUE(say(Viewing::IN_DOUBT, 1, 7));
  say(Viewing::CLOSED, 1, 7, 101);
  EXPECT_FALSE(say(Viewing::IN_DOUBT, 1, 7));
}

TEST_F(WitnessTest, KeepsWhatItHasWhenFullAndForgetsInTheEnd) {
  for (std::uint64_t subscriber = 1; subscriber <= Witness::kMaxViewings; ++subscriber) {
    say(Viewing::ADMITTED, subscriber, 7);
  }
  EXPECT_FALSE(say(Viewing::ADMITTED, 0, 7));
  now_ += Witness::kMemory / 2;
  EXPECT_TRUE(say(Viewing::IN_DOUBT, 1, 7));
  now_ += Witness::kMemory / 2;
  EXPECT_FALSE(say(Viewing::IN_DOUBT, 1, 7));
  EXPECT_TRUE(say(Viewing::ADMITTED, 0, 7));
}

}  // namespace
}  // namespace kvod::server
