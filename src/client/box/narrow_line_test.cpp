// Lines that are too narrow for their boxes, which a node must not take for its own link.
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

class NarrowLine : public Field {
 protected:
  void join_crowd(Options options, Address address) {
    Home& home = *crowd_.emplace_back(&homes.emplace_back(*this, std::move(options)));
    home.address = address;
    home.box.open(now, "film", 2000 * crowd_.size());
  }
  // Returns the least that the node's capacity came to.
  double congest_crowd(std::size_t node = 0) {
    run(10s);
    for (Home* home : crowd_) {
      home->line_queue = 20ms;
      home->line_loss = [loss = loses(0.2)](Address from, ByteView datagram) {
        return is_film(datagram) && loss(from, datagram);
      };
    }
    double least = to_streams(nodes[node].status().budget);
    for (int second = 0; second < 10; ++second, run(1s)) {
      least = std::min(least, to_streams(nodes[node].status().capacity));
    }
    return least;
  }

 private:
  std::vector<Home*> crowd_;
};

TEST_F(NarrowLine, OfManyBoxesIsNotTakenForTheirNodesLink) {
  const Home& neighbor = watch(options());
  for (std::uint16_t port = 1; port <= 20; ++port) join_crowd(options(), {0x0A050001, port});
  EXPECT_EQ(congest_crowd(), to_streams(nodes[0].status().budget));
  EXPECT_TRUE(neighbor.unharmed());
}

TEST_F(NarrowLine, OfOneHouseholdIsNotThoughItsNodeHasNoOtherViewer) {
  for (std::uint8_t screen = 0; screen < 5; ++screen) {
    Options own = options();
    const auth::Claim claim{SubscriberId{7}, auth::WallTime(24h),
                            auth::Terms{.screen = screen, .screens = 5}};
    own.token = auth::Token::issue(keys, claim).to_string();
    join_crowd(std::move(own), {0x0A050001, static_cast<std::uint16_t>(1 + screen)});
  }
  EXPECT_EQ(congest_crowd(), to_streams(nodes[0].status().budget));
}

class NarrowStreet : public NarrowLine, public testing::WithParamInterface<int> {};

TEST_P(NarrowStreet, IsNotTakenForTheNodesLinkHoweverFewViewersAreElsewhere) {
  const ServiceGroup street{
      .name = "street", .subnets = {{0x0A050000, 24}}, .streams = from_streams(40)};
  const std::size_t node = nodes.size();
  add_node("lone", 100, {street});
  run(500ms);
  for (int neighbors = 0; neighbors < GetParam(); ++neighbors) watch(options(node));
  for (std::uint32_t home = 1; home <= 14; ++home) {
    join_crowd(options(node), {0x0A050000 + home, 1});
  }
  EXPECT_EQ(congest_crowd(node), 100);
  EXPECT_EQ(nodes[node].status().service_groups.at(0).quality.sessions, 14);
}

INSTANTIATE_TEST_SUITE_P(With, NarrowStreet, testing::Values(0, 1, 2, 6));

TEST_F(NarrowLine, OfAStreetThatTheClusterFileLeavesOutIsNotEither) {
  for (int neighbors = 0; neighbors < 2; ++neighbors) watch(options());
  for (std::uint32_t home = 1; home <= 14; ++home) join_crowd(options(), {0x0A050000 + home, 1});
  const double least = congest_crowd();
  EXPECT_EQ(least, to_streams(nodes[0].status().budget));
}

}  // namespace
}  // namespace kvod::box::test
