#include "service/sharing/access/slack.h"

#include <gtest/gtest.h>

#include "base/core/random.h"

namespace kvod::sharing {
namespace {

constexpr double kWithRepair = 1.135;

Occupancy node_of(double capacity, double viewers, double processors = 1e6) {
  return {.capacity = from_streams(capacity),
          .streams = from_streams(viewers),
          .exposure = from_streams(kWithRepair * viewers),
          .processors = from_streams(processors),
          .sessions = viewers * capacity::kSessionWork};
}

Slack slack_at(std::size_t own, const std::vector<Occupancy>& nodes, Priority priority) {
  std::vector<NodeReport> peers;
  for (const Occupancy& node : nodes) {
    if (&node != &nodes[own]) peers.push_back({&node});
  }
  return slack_of({.own = {&nodes[own]}, .peers = peers}, priority);
}

// Fails each node in turn, and pours its viewers into the others.
bool bears_any_failure(const std::vector<Occupancy>& nodes) {
  return std::ranges::all_of(nodes, [&](const Occupancy& failed) {
    Rate left = failed.exposure;
    for (const Occupancy& node : nodes) {
      if (&node != &failed) left -= node.capacity - node.streams;
    }
    return left <= Rate{};
  });
}

TEST(Slack, IsLeftAtEveryNodeExactlyWhenTheHubCouldLoseAnyOne) {
  int sound = 0;
  for (std::uint64_t seed = 1; seed <= 500; ++seed) {
    Random random(seed);
    std::vector<Occupancy> nodes(2 + random.below(6));
    for (Occupancy& node : nodes) {
      const double capacity = random.between(50, 5000);
      node = node_of(capacity, random.between(0.2, 1) * capacity);
    }
    sound += bears_any_failure(nodes) ? 1 : 0;
    for (std::size_t own = 0; own < nodes.size(); ++own) {
      const Rate for_controls = slack_at(own, nodes, Priority::kControl).least_on_links();
      ASSERT_EQ(for_controls >= Rate{}, bears_any_failure(nodes)) << seed;
      ASSERT_LE(slack_at(own, nodes, Priority::kNewcomer).least_on_links(), for_controls) << seed;
    }
  }
  EXPECT_GT(sound, 100);
  EXPECT_LT(sound, 400);
}

TEST(Slack, OfTimeIsKeptForThePeersRealAudience) {
  const auto fits = [](double here, double there) {
    const std::vector nodes{node_of(1e5, here, 15'000), node_of(1e5, there, 15'000)};
    return slack_at(0, nodes, Priority::kNewcomer).time.least() > Rate{};
  };
  EXPECT_TRUE(fits(3000, 3000));
  EXPECT_FALSE(fits(4000, 4000));
  EXPECT_TRUE(fits(5000, 100));
  EXPECT_FALSE(fits(100, 6000));
}

TEST(Slack, HoldsNoControlToTheProcessorsOfAPeerThatIsDown) {
  const std::vector nodes{node_of(1e5, 4000, 25'000), node_of(1e5, 0, 7000)};
  EXPECT_GT(slack_at(0, nodes, Priority::kControl).time.least(), Rate{});
  EXPECT_LT(slack_at(0, nodes, Priority::kNewcomer).time.least(), Rate{});
}

TEST(Slack, CountsViewersWhoAreAwayOnlyAgainstNewcomers) {
  const Occupancy own = node_of(1000, 500);
  const Occupancy down = node_of(1000, 0);
  const std::array peers{NodeReport{&down, from_streams(600)}};
  const HubReports hub{.own = {&own}, .peers = peers};
  EXPECT_LT(slack_of(hub, Priority::kNewcomer).least_on_links(), Rate{});
  EXPECT_GT(slack_of(hub, Priority::kControl).least_on_links(), Rate{});
}

}  // namespace
}  // namespace kvod::sharing
