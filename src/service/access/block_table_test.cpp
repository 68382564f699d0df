#include "service/access/block_table.h"

#include <gtest/gtest.h>

#include <map>

#include "base/core/random.h"

namespace kvod::access {
namespace {

TEST(BlockTable, AnswersAsAnOrderedMapDoes) {
  Random random(1);
  const auto any_block = [&] { return static_cast<BlockIndex>(random.below(70)); };
  BlockTable table;
  std::map<wire::BlockName, Time> model;
  for (int step = 0; step < 20'000; ++step) {
    const wire::BlockName name{TitleId{random.below(3)},
                               random.chance(0.5) ? Track::kPlay : Track::kScan, any_block()};
    // It fills and empties by turns, so that pages and titles come and go.
    const bool fills = step % 5000 < 500;
    ASSERT_EQ(table.find(name) != nullptr, model.contains(name));
    if (model.contains(name)) {
      ASSERT_EQ(table.extract(name).used, model.extract(name).mapped());
    } else if (fills) {
      table.insert(name, {.used = model[name] = Time(Duration(step))});
    }

    const BlockRange range{any_block(), any_block()};
    BlockSet except(range);
    except.erase(BlockRange{any_block(), any_block()});
    bool has_track = false;
    bool has_in_range = false;
    std::vector<BlockIndex> listed;
    std::map<TitleId, int> counts;
    std::pair<int, TitleId> fullest;
    for (const auto& [held, used] : model) {
      fullest = std::max(fullest, {++counts[held.title], held.title});
      if (held.title != name.title || held.track != name.track) continue;
      has_track = true;
      has_in_range |= range.contains(held.index);
      if (!except.contains(held.index)) listed.push_back(held.index);
    }
    ASSERT_EQ(table.holds_any(name.title, name.track), has_track);
    ASSERT_EQ(table.holds_any({name.title, name.track, range.from}, range.until), has_in_range);
    ASSERT_EQ(table.list(name.title, name.track, except), listed);
    ASSERT_EQ(table.count_titles(), counts.size());
    if (!model.empty()) {
      ASSERT_EQ(table.fullest_title(), fullest.second);
    }
  }
}

TEST(BlockTable, HasNoBlockThatABoxMakesUp) {
  BlockTable table;
  table.insert({TitleId{1}, Track::kPlay, 0}, {});
  for (const BlockIndex index : {-1, -16, -kLastBlock - 1, kLastBlock}) {
    EXPECT_EQ(table.find({TitleId{1}, Track::kPlay, index}), nullptr);
  }
}

}  // namespace
}  // namespace kvod::access
