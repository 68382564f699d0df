#include "lab/plan/docket.h"

#include <gtest/gtest.h>

namespace kvod::lab::plan {
namespace {

class Dockets : public testing::Test {
 protected:
  std::uint64_t broken_while_servers_send(double streams) {
    docket.watched({0, 0, film}, true, 0, 60);
    for (int second = 0; second < 60; ++second) {
      for (const int index : {0, 1}) {
        docket.note({1.0 * second, {Role::kAccess, index}, 0});
        docket.note({1.0 * second, {Role::kServer, index}, streams});
      }
    }
    Verdict verdict;
    docket.judge({.duration = 60,
                  .cluster = {.servers = 2, .access_nodes = 2, .server_streams = 100},
                  .holders = {{film.name, {0, 1}}}},
                 {}, verdict);
    return verdict.counts[raw(Promise::kRefusal)].value_or(0);
  }

  const Title film{.name = "film-1"};
  Docket docket;
};

TEST_F(Dockets, OnlyAFullClusterExcusesALongWait) {
  docket.waited({1, 0, film}, 10, 35);
  EXPECT_EQ(broken_while_servers_send(40), 0);
  EXPECT_EQ(broken_while_servers_send(28), 1);
  EXPECT_EQ(broken_while_servers_send(5), 2);
}

TEST_F(Dockets, ARefusalNeedsAClusterThatIsNotFarFromFull) {
  docket.refused({1, 0, film}, 10, 10.1);
  EXPECT_EQ(broken_while_servers_send(40), 0);
  EXPECT_EQ(broken_while_servers_send(5), 1);
}

}  // namespace
}  // namespace kvod::lab::plan
