#include "base/core/lookouts.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace kvod {
namespace {

TEST(Lookouts, AreSeveralButDoNotGrowWithTheCluster) {
  Directory directory;
  for (std::uint32_t servers = 1; servers <= 200; ++servers) {
    directory.servers[ServerId{3 * servers}] = {};
    const auto lookouts = std::ranges::count_if(
        directory.servers, [&](const auto& server) { return is_lookout(directory, server.first); });
    EXPECT_GE(lookouts, std::min(servers, 4U));
    EXPECT_LE(lookouts, 6);
  }
}

TEST(Lookouts, AreInEachOfThreeSites) {
  Directory directory;
  for (std::uint32_t id = 0; id < 200; ++id) {
    directory.servers[ServerId{id}] = {};
    directory.sites[ServerId{id}] = std::to_string(id % 3);
    std::set<std::string> watched_from;
    for (const auto& [server, site] : directory.sites) {
      if (is_lookout(directory, server)) watched_from.insert(site);
    }
    EXPECT_EQ(watched_from.size(), std::min(id + 1, 3U)) << id;
  }
}

}  // namespace
}  // namespace kvod
