#include "client/gateway/pass.h"

#include <gtest/gtest.h>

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
  EXPECT_TRUE(
      auth::Tickets(keys).verify(reopening.ticket, own.first, TitleId{7}, reopening.session));
  EXPECT_EQ(pass.redeem(keys, own, now + 13h).ticket, "");
  EXPECT_EQ(pass.redeem(keys, {SubscriberId{2}, 0}, now).ticket, "");
  EXPECT_EQ(pass.redeem(keys, {own.first, 1}, now).ticket, "");
  EXPECT_FALSE(auth::Tickets(keys).verify(pass.proof, own.first, pass.title, pass.serial));
  EXPECT_EQ((Pass{TitleId{8}, pass.serial, pass.proof}.redeem(keys, own, now).ticket), "");
  for (const char* text : {"", "1-2", "0-1-ab", "x-1-ab", "1-1-zz", "1-1-ab-"}) {
    EXPECT_FALSE(Pass::parse(text)) << text;
  }
}

}  // namespace
}  // namespace kvod::gateway
