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

// Each run of `together` nodes is a domain.
Slack slack_at(std::size_t own, const std::vector<Occupancy>& nodes, Priority priority,
               std::size_t together = 1) {
  const auto report_of = [&](std::size_t node) {
    return NodeReport{.node = &nodes[node], .domain = DomainId{node / together}};
  };
  std::vector<NodeReport> peers;
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    if (node != own) peers.push_back(report_of(node));
  }
  const double left = static_cast<double>(nodes.size() - together) / static_cast<double>(together);
  return slack_of({.own = report_of(own), .peers = peers, .left_for_each_lost = left}, priority);
}

// Fails each domain in turn, and pours its viewers into the others.
bool bears_any_failure(const std::vector<Occupancy>& nodes, std::size_t together) {
  for (std::size_t failed = 0; failed * together < nodes.size(); ++failed) {
    Rate left;
    for (std::size_t each = 0; each < nodes.size(); ++each) {
      const Occupancy& node = nodes[each];
      left += each / together == failed ? node.exposure : node.streams - node.capacity;
    }
    if (left > Rate{}) return false;
  }
  return true;
}

TEST(Slack, IsLeftAtEveryNodeExactlyWhenTheHubCouldLoseAnyDomain) {
  int sound = 0;
  for (std::uint64_t seed = 1; seed <= 1000; ++seed) {
    Random random(seed);
    std::vector<Occupancy> nodes(2 + random.below(6));
    for (Occupancy& node : nodes) {
      const double capacity = random.between(50, 5000);
      node = node_of(capacity, random.between(0.2, 1) * capacity);
    }
    const std::size_t together = seed <= 500 ? 1 : 1 + random.below(nodes.size() / 2);
    const bool bears = bears_any_failure(nodes, together);
    sound += bears ? 1 : 0;
    for (std::size_t own = 0; own < nodes.size(); ++own) {
      const Rate for_controls = slack_at(own, nodes, Priority::kControl, together).least_on_links();
      ASSERT_EQ(for_controls >= Rate{}, bears) << seed;
      ASSERT_LE(slack_at(own, nodes, Priority::kNewcomer, together).least_on_links(), for_controls)
          << seed;
    }
  }
  EXPECT_GT(sound, 200);
  EXPECT_LT(sound, 800);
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
  const std::array peers{NodeReport{&down, from_streams(600), DomainId{1}}};
  const HubReports hub{.own = {&own}, .peers = peers, .left_for_each_lost = 1};
  EXPECT_LT(slack_of(hub, Priority::kNewcomer).least_on_links(), Rate{});
  EXPECT_GT(slack_of(hub, Priority::kControl).least_on_links(), Rate{});
}

}  // namespace
}  // namespace kvod::sharing
