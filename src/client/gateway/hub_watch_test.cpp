#include "client/gateway/hub_watch.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/core/random.h"

namespace kvod::gateway {
namespace {

TEST(HubWatch, AHubServesExactlyWhileOneOfItsNodesWouldAndASteadyOneCostsOneQuestion) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Random random(seed);
    HubWatch watch;
    EXPECT_FALSE(watch.hub_serves());
    for (int change = 0; change < 20; ++change) {
      std::vector<Address> listed;
      std::set<Address> able;
      for (std::uint32_t ip = 1; ip <= 4; ++ip) {
        if (random.next() % 4 != 0) listed.push_back({ip, 7420});
        if (random.next() % 3 == 0) able.insert({ip, 7420});
      }
      const bool serves =
          std::ranges::any_of(listed, [&](Address one) { return able.contains(one); });
      const bool stays = serves && watch.hub_serves();
      std::atomic<int> asked = 0;
      const auto ask = [&](Address node) {
        EXPECT_TRUE(!stays || watch.hub_serves()) << "a change of witness is no outage";
        ++asked;
        return able.contains(node);
      };
      watch.look(listed, ask);
      ASSERT_EQ(watch.hub_serves(), serves) << seed;
      asked = 0;
      watch.look(listed, ask);
      ASSERT_EQ(asked, serves ? 1 : std::ssize(listed)) << seed;
    }
  }
}

}  // namespace
}  // namespace kvod::gateway
