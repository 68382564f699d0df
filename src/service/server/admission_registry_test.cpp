#include "service/server/admission_registry.h"

#include <gtest/gtest.h>

namespace kvod::server {
namespace {

using wire::link::Viewing;

class AdmissionRegistryTest : public testing::Test {
 protected:
  bool say(Viewing::State state, std::uint64_t subscriber, std::uint64_t title,
           std::uint64_t session = 0, std::int64_t opened_ms = 0) {
    Viewing viewing;
    viewing.set_state(state);
    viewing.set_subscriber(subscriber);
    viewing.set_title(title);
    viewing.set_session(session);
    viewing.set_opened_ms(opened_ms);
    return registry_.hear(now_, AccessId{0}, viewing)
        .value_or(wire::link::ViewingReply{})
        .admitted();
  }

  AdmissionRegistry registry_;
  Time now_{};
};

TEST_F(AdmissionRegistryTest, VouchesOnlyForThatSubscriberAndTitle) {
  EXPECT_FALSE(say(Viewing::QUERY, 1, 7));
  EXPECT_FALSE(say(Viewing::QUERY, 1, 7)) << "asking must not make it so";
  EXPECT_TRUE(say(Viewing::ADMITTED, 1, 7));
  EXPECT_TRUE(say(Viewing::QUERY, 1, 7));
  EXPECT_FALSE(say(Viewing::QUERY, 2, 7));
  EXPECT_FALSE(say(Viewing::QUERY, 1, 8));
}

TEST_F(AdmissionRegistryTest, NamesTheOpenGrantsOfOneEdition) {
  say(Viewing::ADMITTED, 1, 7, 100, 5000);
  say(Viewing::ADMITTED, 2, 7, 101);
  say(Viewing::CLOSED, 2, 7, 101);
  say(Viewing::ADMITTED, 3, 7, 102);
  say(Viewing::ADMITTED, 3, 8, 103);
  const auto grants = registry_.open_grants(TitleId{7});
  ASSERT_EQ(grants.size(), 1);
  EXPECT_EQ(grants[0].first, ScreenId(SubscriberId{1}, 0));
  EXPECT_EQ(grants[0].second.opened.time_since_epoch(), std::chrono::seconds(5));
}

TEST_F(AdmissionRegistryTest, OnlyTheNewestSessionsCloseEndsAnAdmission) {
  say(Viewing::ADMITTED, 1, 7, 100);
  say(Viewing::ADMITTED, 1, 7, 101);
  say(Viewing::CLOSED, 1, 7, 100);
  EXPECT_TRUE(say(Viewing::QUERY, 1, 7));
  say(Viewing::CLOSED, 1, 7, 101);
  EXPECT_FALSE(say(Viewing::QUERY, 1, 7));
}

TEST_F(AdmissionRegistryTest, AGoodbyeEndsEverySessionOfItsOpeningInEitherOrder) {
  say(Viewing::ADMITTED, 1, 7, 100, 5);
  say(Viewing::ADMITTED, 1, 7, 101, 5);
  say(Viewing::CLOSED, 1, 7, 100, 5);
  EXPECT_FALSE(say(Viewing::QUERY, 1, 7));
  EXPECT_FALSE(say(Viewing::ADMITTED, 1, 7, 102, 5));
  EXPECT_TRUE(say(Viewing::ADMITTED, 1, 7, 103, 6));
  say(Viewing::CLOSED, 1, 7, 100, 5);
  EXPECT_TRUE(say(Viewing::QUERY, 1, 7));
}

TEST_F(AdmissionRegistryTest, KeepsWhatItHasWhenFullAndForgetsInTheEnd) {
  for (std::uint64_t subscriber = 1; subscriber <= AdmissionRegistry::kMaxViewings; ++subscriber) {
    say(Viewing::ADMITTED, subscriber, 7);
  }
  EXPECT_FALSE(say(Viewing::ADMITTED, 0, 7));
  now_ += AdmissionRegistry::kMemory / 2;
  EXPECT_TRUE(say(Viewing::QUERY, 1, 7));
  now_ += AdmissionRegistry::kMemory / 2;
  EXPECT_FALSE(say(Viewing::QUERY, 1, 7));
  EXPECT_TRUE(say(Viewing::ADMITTED, 0, 7));
}

}  // namespace
}  // namespace kvod::server
