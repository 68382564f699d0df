#include "client/gateway/rtsp/pass_book.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "protocol/auth/grant.h"

namespace kvod::gateway::rtsp {
namespace {

using namespace std::chrono_literals;

class Passes : public testing::Test {
 protected:
  ~Passes() override { std::filesystem::remove_all(folder); }

  const std::filesystem::path folder = testing::TempDir() + "passes-" + std::to_string(::getpid());
  const bool made = std::filesystem::create_directories(folder);
  const auth::Keys keys = auth::Keys::from_seed(1);
  const ScreenId screen{SubscriberId{5}, 0};
  const auth::WallTime now{std::chrono::seconds(0x6b41f000)};
};

TEST_F(Passes, AGrantOutlastsTheGatewayUntilItEndsOrItsOwnPlayerDropsIt) {
  const std::string grant = auth::GrantSigner(keys).sign({TitleId{7}, 1, now, now + 12h}, screen);
  PassBook(folder / "passes").keep("url", grant, now);
  PassBook book(folder / "passes");
  book.drop("url", "an older player's");
  EXPECT_EQ(book.find("url", screen, keys, now + 11h), grant);
  EXPECT_EQ(book.find("url", screen, keys, now + 12h), "");
  book.drop("url", grant);
  EXPECT_EQ(book.find("url", screen, keys, now), "");
}

TEST_F(Passes, OneThatRelease3StoredBecomesAGrantForTheRestOfItsTwelveHours) {
  store::DirectoryFile(folder / "passes", true)
      .write_soon({{"url", "7-6b41f0001234abcd-00112233445566778899aabbccddeeff"}});
  const PassBook book(folder / "passes");
  const std::string grant = book.find("url", screen, keys, now + 1h);
  EXPECT_EQ(auth::GrantSigner(keys).verify(grant, screen, TitleId{7}).value().ends, now + 12h);
  EXPECT_EQ(book.find("url", screen, keys, now + 12h), "");
}

}  // namespace
}  // namespace kvod::gateway::rtsp
