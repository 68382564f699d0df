#include "client/gateway/pass.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "protocol/auth/grant.h"

namespace kvod::gateway {
namespace {

using namespace std::chrono_literals;

TEST(Pass, VouchesOnlyForItsOwnScreenAndTitleAndOnlyForAnEvening) {
  const auth::Keys keys{};
  const auth::WallTime now(500'000h);
  const ScreenId own{SubscriberId{1}, 0};
  const Pass issued = Pass::issue(keys, own, TitleId{7}, Pass::fresh_serial(now));
  const Pass pass = Pass::parse(issued.to_string()).value();

  const box::Reopening reopening = pass.redeem(keys, own, now + 11h);
  EXPECT_TRUE(auth::GrantSigner(keys).verify(reopening.grant, own, TitleId{7}));
  EXPECT_EQ(pass.redeem(keys, own, now + 13h).grant, "");
  EXPECT_EQ(pass.redeem(keys, {SubscriberId{2}, 0}, now).grant, "");
  EXPECT_EQ(pass.redeem(keys, {own.first, 1}, now).grant, "");
  EXPECT_FALSE(auth::GrantSigner(keys).verify(pass.proof, own, pass.title));
  EXPECT_EQ((Pass{TitleId{8}, pass.serial, pass.proof}.redeem(keys, own, now).grant), "");
  for (const char* text : {"", "1-2", "0-1-ab", "x-1-ab", "1-1-zz", "1-1-ab-"}) {
    EXPECT_FALSE(Pass::parse(text)) << text;
  }
}

// An open bug: a player cannot be given a new pass, and a key is dropped because it may have
// leaked.
TEST(Pass, ExpectedToFailOutlastsAChangeOfTheClusterKey) {
  const auth::WallTime now(500'000h);
  const ScreenId screen{SubscriberId{1}, 0};
  const auth::Keys before = auth::Keys::from_seed(1);
  const Pass pass = Pass::issue(before, screen, TitleId{7}, Pass::fresh_serial(now));
  auth::Keys keys = before;
  keys.cluster = {auth::Keys::from_seed(2).cluster.current, before.cluster.current};
  ASSERT_TRUE(pass.holds(keys, screen, now));
  keys.cluster.previous.reset();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(pass.holds(keys, screen, now)), "pass.holds");
}

}  // namespace
}  // namespace kvod::gateway
