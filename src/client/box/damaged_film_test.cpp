// Machines that change packets before their UDP checksum is made, as bad memory does.
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

// The parameter is the share of packets that are damaged. A block has five.
class DamagedFilm : public Field, public testing::WithParamInterface<double> {
 protected:
  DamagedFilm() {
    for (FrameIndex count = 0; count < 8; ++count) watch(options(), 5000 * count);
    run(4s);
  }

  Troubles troubles() const {
    return joined(
        {nodes[0].status().troubles, nodes[1].status().troubles, nodes[2].status().troubles});
  }

  static void damage(access::test::Host& sender) {
    sender.rewrite = [random = Random(1)](Bytes& datagram) mutable {
      if (is_film(datagram) && random.between(0, 1) < GetParam()) datagram.back() ^= 1;
    };
  }
};

TEST_P(DamagedFilm, BoxesLeaveTheNodeThatSendsIt) {
  damage(nodes[0]);
  run(40s);
  for (const Home& home : homes) EXPECT_TRUE(home.unharmed()) << home.lost_frames;
}

TEST_P(DamagedFilm, TheNodeThatSendsItSaysSoUntilItIsMended) {
  damage(nodes[0]);
  run(20s);
  ASSERT_EQ(troubles().size(), 1);
  EXPECT_EQ(nodes[0].status().troubles.at(0).kind, "film_damaged");
  nodes[0].rewrite = [](Bytes&) {};
  run(70s);
  EXPECT_TRUE(troubles().empty());
}

TEST_P(DamagedFilm, ANodeTakesItAgainFromAnotherServerAndNamesTheBadOne) {
  damage(servers[0]);
  run(40s);
  for (const Home& home : homes) EXPECT_TRUE(home.unharmed()) << home.lost_frames;
  EXPECT_FALSE(troubles().empty());
  for (const Trouble& trouble : troubles()) {
    EXPECT_THAT(trouble.sentence, testing::HasSubstr("from server 0 is lost or damaged"));
  }

  servers[0].rewrite = [](Bytes&) {};
  run(30s);
  EXPECT_TRUE(troubles().empty());
}

INSTANTIATE_TEST_SUITE_P(Share, DamagedFilm, testing::Values(0.1, 0.4, 1));

class DamagingLine : public Field {};

TEST_F(DamagingLine, DoesNotKeepItsBoxMoving) {
  const Home& home = watch(options());
  run(4s);
  for (Node& node : nodes) {
    node.rewrite = [random = Random(1)](Bytes& datagram) mutable {
      if (is_film(datagram) && random.chance(0.1)) datagram.back() ^= 1;
    };
  }
  const auto adoptions = [this] {
    std::uint64_t count = 0;
    for (const Node& node : nodes) count += node.status().events["adoptions"];
    return count;
  };
  run(20s);
  const auto at_first = adoptions();
  run(40s);
  EXPECT_LE(adoptions() - at_first, 1);
  EXPECT_EQ(home.lost_frames, 0);
}

}  // namespace
}  // namespace kvod::box::test
