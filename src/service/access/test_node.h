#pragma once

#include <gmock/gmock.h>

#include <numeric>

#include "service/access/test_cluster.h"

namespace kvod::access::test {

// Every block from `first` on, once and in order, and at least `least` of them.
MATCHER_P2(runs_from, first, least, "") {
  std::vector<BlockIndex> expected(arg.size());
  std::iota(expected.begin(), expected.end(), first);
  return arg == expected && std::ssize(arg) >= least;
}

class Node : public testing::Test, public Cluster {
 protected:
  explicit Node(double streams = 100) : Cluster(streams) { run(std::chrono::milliseconds(300)); }

  Server& busy_server() {
    return servers[servers[0].logic.status().load.reserved > Rate{} ? 0 : 1];
  }
};

// Its plant has room for one newcomer, and one viewer more who was admitted before.
class FullNode : public Node {
 protected:
  FullNode() : Node(3) {}
};

}  // namespace kvod::access::test
