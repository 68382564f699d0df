#include "operate/office/next_up.h"

#include <gmock/gmock.h>

namespace kvod::office {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class NextEpisode : public testing::Test {
 protected:
  NextEpisode() {
    for (const std::uint32_t id : {101, 102, 103, 201}) directory.put(episode(id, "Harbour"));
    for (const std::uint32_t id : {901, 902}) directory.put(episode(id, "Orchard"));
  }

  static Title episode(std::uint32_t id, const std::string& series) {
    Title title{.id = TitleId{id}, .name = std::to_string(id)};
    title.timeline.extent.end = 1000;
    title.about = {series, id / 100, id % 100};
    return title;
  }

  void watch(std::uint32_t id, Place place) {
    now += 1h;
    viewings[TitleId{id}].places.merge(
        {.place = place, .session = ++sessions, .began = now, .reached = now});
  }
  void finish(std::uint32_t id) { watch(id, {999, true}); }

  std::vector<std::string> next() const {
    std::vector<std::string> names;
    for (const NextUp& one : find_next_up(viewings, find_episodes(directory), now)) {
      names.push_back(one.episode->name);
    }
    return names;
  }

  Directory directory;
  Viewings viewings;
  store::Date now{500'000h};
  std::uint64_t sessions = 0;
};

TEST_F(NextEpisode, FollowsTheHouseholdThroughASeries) {
  EXPECT_THAT(next(), ElementsAre());
  watch(102, {500});
  EXPECT_THAT(next(), ElementsAre("102"));
  finish(102);
  EXPECT_THAT(next(), ElementsAre("103"));
  finish(103);
  EXPECT_THAT(next(), ElementsAre("201"));
  finish(201);
  EXPECT_THAT(next(), ElementsAre());
}

TEST_F(NextEpisode, PassesOverWhatIsFinishedOrNotOnOffer) {
  finish(102);
  finish(101);
  Title coming = episode(103, "Harbour");
  coming.window.opens = std::chrono::floor<std::chrono::seconds>(now + 24h);
  directory.put(coming);
  EXPECT_THAT(next(), ElementsAre("201"));
  Title retired = episode(201, "Harbour");
  retired.retired = true;
  directory.put(retired);
  EXPECT_THAT(next(), ElementsAre());
}

TEST_F(NextEpisode, ComesFirstForTheLatestSeriesAndNotForOneThatWasRemoved) {
  finish(101);
  watch(901, {300});
  EXPECT_THAT(next(), ElementsAre("901", "102"));
  watch(901, {0});
  EXPECT_THAT(next(), ElementsAre("102"));
}

}  // namespace
}  // namespace kvod::office
