#include "lab/check/test_check.h"

namespace kvod::lab {
namespace {

using testing::HasSubstr;

class HubsLink : public Check {
 protected:
  void cut_off(std::uint64_t on_flash) {
    for (const char* node : {"access:0", "access:1"}) {
      fail(node, 9, 40, Role::kServer);
      fail(node, 9, 40, Role::kStore);
      recording.usage.push_back({.t = 10, .node = *NodeName::parse(node), .titles = {{on_flash}}});
    }
  }
  void narrow(double streams_each) {
    recording.faults.clear();
    for (const int node : {0, 1}) {
      recording.faults.push_back(
          {5, false, "narrow", {Role::kAccess, node}, Role::kServer, {}, streams_each});
    }
  }
};

TEST_F(HubsLink, ThatIsCutExcusesNoGapInAFilmOnFlash) {
  viewer.open(0).play(20).gap(1.2).play(10).close();
  cut_off(Story::kTitleId + 1);
  EXPECT_EQ(broken(), "");
  for (history::Usage& usage : recording.usage) usage.titles = {{Story::kTitleId}};
  EXPECT_EQ(broken(), "isolation");
  recording.faults.push_back({12, false, "flash", {Role::kAccess, 0}});
  EXPECT_EQ(broken(), "");
}

TEST_F(HubsLink, ThatIsCutExcusesNoRefusalOfAFilmOnFlashButOfAResume) {
  viewer.open(0).play(5).close();
  cut_off(Story::kTitleId);
  const auto refuse = [&](history::ViewerNumber number, std::optional<FrameIndex> frame) {
    Story(recording, number)
        .wait(20)
        .note(history::Open{"film-1", frame, Story::kFilm, 0, 0, true, Story::kTitleId})
        .wait(2)
        .note(history::Refused{"no server can start this title now"});
  };
  refuse(8, std::nullopt);
  EXPECT_EQ(broken(), "");
  refuse(9, 0);
  EXPECT_THAT(verdict().to_string(), HasSubstr("though its film was on flash"));
  for (history::Usage& usage : recording.usage) usage.titles = {{Story::kTitleId + 1}};
  EXPECT_EQ(broken(), "");
}

TEST_F(HubsLink, ThatIsNarrowedExcusesOnlyThePicturesThatDoNotFit) {
  viewer.open(0).play(20).gap(1.2).play(10).close();
  for (int other = 0; other < 10; ++other) Story(recording, 8 + other).open(0).play(30).close();
  narrow(10);
  EXPECT_EQ(broken(), "");
  narrow(11);
  EXPECT_THAT(verdict().to_string(), HasSubstr("narrowed link had room for it"));
  for (history::Fault& fault : recording.faults) fault.t = 12;
  EXPECT_EQ(broken(), "") << "the nodes have 10 s to find it out";
}

}  // namespace
}  // namespace kvod::lab
