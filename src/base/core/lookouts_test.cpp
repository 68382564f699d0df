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

}  // namespace
}  // namespace kvod
