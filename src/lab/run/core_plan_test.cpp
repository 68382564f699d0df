#include "lab/run/core_plan.h"

#include <gmock/gmock.h>

#include "base/core/error.h"

namespace kvod::lab {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

CorePlan on_six_cores(const std::vector<std::string>& wishes, bool has_relays = false) {
  return {wishes, {2, 3, 5, 7, 8, 9}, has_relays};
}

TEST(CorePlan, NamedRolesHaveTheirOwnCoresAndTheOthersShareTheRest) {
  const CorePlan plan = on_six_cores({"boxes=2", "access=3"});
  EXPECT_THAT(plan.cores_of(Role::kBoxes), ElementsAre(8, 9));
  EXPECT_THAT(plan.cores_of(Role::kAccess), ElementsAre(3, 5, 7));
  EXPECT_THAT(plan.cores_of(Role::kServer), ElementsAre(2));
  EXPECT_THAT(plan.cores_of(std::nullopt), ElementsAre(2));
  EXPECT_EQ(on_six_cores({}).cores_of(Role::kBoxes).size(), 6);
}

TEST(CorePlan, EveryCoreMayBeDealtOnlyIfNoProcessIsLeftWithout) {
  const std::vector<std::string> all = {"boxes=2", "access=2", "servers=1", "store=1"};
  EXPECT_THAT(on_six_cores(all).cores_of(Role::kStore), ElementsAre(2));
  const auto leaves_none = ThrowsMessage<UsageError>(HasSubstr("none of the 6 cores is left"));
  EXPECT_THAT([&] { on_six_cores(all, true); }, leaves_none);
  EXPECT_THAT([] { on_six_cores({"boxes=6"}); }, leaves_none);
}

TEST(CorePlan, ABadWishIsNamed) {
  for (const char* wish : {"boxes", "boxes=", "boxes=0", "boxes=-1", "boxes=1=2", "box=1", "=1"}) {
    EXPECT_THAT([&] { on_six_cores({wish}); },
                ThrowsMessage<UsageError>(HasSubstr(std::string(wish) + "\" is not ROLE=COUNT")));
  }
  const auto too_many = [] { on_six_cores({"boxes=4", "access=3"}); };
  EXPECT_THAT(too_many, ThrowsMessage<UsageError>(HasSubstr("access=3 does not fit, as 2 of")));
  const auto twice = [] { on_six_cores({"server=1", "servers=1"}); };
  EXPECT_THAT(twice, ThrowsMessage<UsageError>(HasSubstr("servers is named twice")));
}

}  // namespace
}  // namespace kvod::lab
