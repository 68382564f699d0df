#include "service/access/grants.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

using namespace std::chrono_literals;

// A player has gone on at a second gateway, which took its screen's grant over under a new number.
TEST(AGrantThatWasTakenOver, IsOpenOnlyForItsOwnEdition) {
  const store::Date began{500'000h};
  const auth::Grant shown{.title = TitleId{7},
                          .viewing = 1,
                          .opened = began,
                          .ends = began + auth::Grant::kLasts,
                          .session = 1,
                          .began = began};
  wire::Want want;
  want.set_title(raw(shown.title));
  want.set_session(3);
  want.set_ticket("a grant of another number");
  want.set_only_if_open(true);
  const auto goes_on = [&](TitleId edition, store::SessionEnd end) {
    auth::Grant later = shown;
    later.title = edition;
    later.viewing = later.session = 2;
    later.began += 5s;
    const GrantFinding finding =
        find_grant(want, SubscriberId{1}, {shown, to_stored(later, end), true}, {}, began + 10s);
    EXPECT_FALSE(std::holds_alternative<NoGrant>(finding));
    return std::holds_alternative<auth::Grant>(finding);
  };
  EXPECT_TRUE(goes_on(shown.title, {}));
  EXPECT_FALSE(goes_on(shown.title, store::SessionEnd::kQuit));
  EXPECT_FALSE(goes_on(TitleId{8}, {}));
  want.set_reconnects(true);
  EXPECT_FALSE(goes_on(shown.title, {}));
}

}  // namespace
}  // namespace kvod::access
