#include <gmock/gmock.h>

#include "base/os/test_support.h"
#include "film/media/seal.h"
#include "lab/history/reader.h"
#include "lab/viewer/recorder.h"

namespace kvod::lab {
namespace {

class Recording : public testing::Test {
 protected:
  void present(BlockIndex block, Seconds late = 0) {
    const Seconds at = 0.48 * block + late;
    recorder.presented({12L * block, 12L * block + 11, to_time(at), to_time(at + 0.44)});
  }

  // The first frame of each run, and of each gap negated.
  std::vector<FrameIndex> written() {
    recorder.close(to_time(99), history::Close::Reason::kQuit);
    writer.flush();
    std::vector<FrameIndex> firsts;
    const history::Recording read = history::read_file(dir / "history" / "boxes.jsonl");
    for (const history::Line& line : read.viewers.at(0)) {
      if (const auto* run = std::get_if<history::Frames>(&line.event)) firsts.push_back(run->first);
      if (const auto* gap = std::get_if<history::Gap>(&line.event)) firsts.push_back(-gap->first);
    }
    return firsts;
  }

  void SetUp() override { recorder.open(Time(), 0); }

  os::testing::TemporaryFolder scratch;
  std::filesystem::path dir = scratch / ".";
  Scenario scenario =
      parse_scenario("duration_s = 9\ncatalog.titles = 2\naudience = [{viewers = 1}]");
  media::GeneratedCatalog films{scenario.catalog};
  Audience audience{scenario, films.titles()};
  history::Writer writer{dir, "boxes"};
  Stage stage{audience, films, writer};
  Recorder recorder{stage, Visit{}, scenario.audiences[0], true};
};

TEST_F(Recording, JoinsBlocksIntoRunsOfAtMostTenSeconds) {
  for (BlockIndex block = 0; block < 45; ++block) present(block);
  EXPECT_THAT(written(), testing::ElementsAre(0, 240, 480));
}

TEST_F(Recording, NeverHidesAMissingOrLateBlockInARun) {
  present(0);
  present(2);
  present(3, 0.01);
  EXPECT_THAT(written(), testing::ElementsAre(0, 24, 36));
}

TEST_F(Recording, DoesNotBelieveThatABlockWasPresentedBeforeItArrived) {
  present(0);
  recorder.receiving(to_time(0.6));
  recorder.inspect({films.titles()[0].id, wire::Track::kPlay, 1}, {});
  present(1);
  EXPECT_THAT(written(), testing::ElementsAre(0, 12));
}

TEST_F(Recording, KeepsAGapBeforeTheFramesThatALateBoxReportsAfterIt) {
  present(0);
  recorder.gap(to_time(1.2), 12, 12, "lost");
  present(2);
  EXPECT_THAT(written(), testing::ElementsAre(0, -12, 24));
}

TEST_F(Recording, SeesThroughABlockWithOneWrongByteOrTheWrongName) {
  const Title& title = films.titles()[0];
  const wire::BlockName name{title.id, wire::Track::kPlay, 5};
  Bytes plaintext;
  ASSERT_TRUE(media::unseal(title.key, *films.make_block(name), plaintext));
  EXPECT_TRUE(recorder.inspect(name, plaintext));
  EXPECT_FALSE(recorder.inspect({title.id, wire::Track::kPlay, 6}, plaintext));
  EXPECT_FALSE(recorder.inspect({films.titles()[1].id, wire::Track::kPlay, 5}, plaintext));
  plaintext.back() ^= 1;
  EXPECT_FALSE(recorder.inspect(name, plaintext));
}

}  // namespace
}  // namespace kvod::lab
