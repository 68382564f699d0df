#include "service/store/format/versions.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace kvod::store {
namespace {

// An open bug: 2.0.0 dated no change, so nothing says which edition's labels were set last.
TEST(Editions, ExpectedToFailOneThatIsUnretiredTakesTheLabelsThatAnEarlierReleaseSetLast) {
  Title first{.retired = true};
  first.labels = {"kids"};
  Title last{.retired = true};
  last.labels = {"adult"};
  succeed(first, last);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(first.labels, last.labels), "kids");
}

}  // namespace
}  // namespace kvod::store
