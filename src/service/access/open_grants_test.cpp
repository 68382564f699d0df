#include "service/access/open_grants.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

TEST(OpenGrants, AreKeptForTheirEditionUntilTheyEndOrRunOut) {
  const store::Date now(1000h);
  const ScreenId screen{SubscriberId{7}, 1};
  store::StoredGrant grant{
      .viewing = 1, .ends = now + 1min, .session_began = now, .edition = TitleId{5}};
  OpenGrants open;
  open.note(now, screen, grant);
  const auth::Grant shown{.title = TitleId{5}, .viewing = 1};
  EXPECT_FALSE(open.has_saved(screen, shown));
  grant.ends = now + 12h;
  open.note(now, screen, grant);
  EXPECT_TRUE(open.has_saved(screen, shown));
  open.note(now, screen, {.viewing = 2, .ends = now + 1min, .edition = TitleId{5}});
  EXPECT_EQ(open.of(TitleId{5}).size(), 2);
  EXPECT_TRUE(open.of(TitleId{4}).empty());

  open.note(now + 1h, screen, {.viewing = 3, .ends = now + 2h, .edition = TitleId{6}});
  ASSERT_EQ(open.of(TitleId{5}).size(), 1);
  EXPECT_EQ(open.of(TitleId{5})[0].grant, grant);
  grant.end = store::SessionEnd::kQuit;
  open.note(now + 1h, screen, grant);
  EXPECT_TRUE(open.of(TitleId{5}).empty());
}

}  // namespace
}  // namespace kvod::access
