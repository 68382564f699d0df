#include "film/capture/spread.h"

#include <gtest/gtest.h>

namespace kvod::capture {
namespace {

TEST(Candidates, OfTheSiteThatHasNoVoterComeFirst) {
  Directory directory;
  for (std::uint32_t id = 0; id < 9; ++id) directory.servers[ServerId{id}] = {};
  EXPECT_EQ(rank_candidates(directory, TitleId{1}, {}), directory.rank_servers(TitleId{1}));

  for (const auto& [id, address] : directory.servers) {
    directory.sites[id] = std::to_string(raw(id) % 3);
  }
  for (std::uint64_t title = 1; title <= 50; ++title) {
    const std::vector candidates =
        rank_candidates(directory, TitleId{title}, {ServerId{0}, ServerId{4}});
    ASSERT_EQ(candidates.size(), 7);
    for (const std::size_t place : {0, 1, 2}) EXPECT_EQ(raw(candidates[place]) % 3, 2) << title;
  }
}

}  // namespace
}  // namespace kvod::capture
