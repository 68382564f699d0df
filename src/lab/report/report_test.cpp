#include <gmock/gmock.h>

#include "base/os/test_support.h"
#include "lab/check/test_story.h"
#include "lab/history/writer.h"
#include "lab/report/assess.h"
#include "lab/report/digest.h"
#include "lab/report/html.h"
#include "lab/report/report_json.h"
#include "lab/report/targets.h"

namespace kvod::lab {
namespace {

using namespace history;
using testing::HasSubstr;

TEST(Distribution, QuantilesOfMergedPartsAreNeverLowAndHardlyHigh) {
  Distribution odd;
  Distribution even;
  for (int value = 1; value <= 1000; ++value) (value % 2 == 0 ? even : odd).add(value);
  odd.merge(even);
  EXPECT_THAT(odd.quantile(0.5), testing::AllOf(testing::Ge(500), testing::Le(502.5)));
  EXPECT_THAT(odd.quantile(0.99), testing::AllOf(testing::Ge(990), testing::Le(995)));
  EXPECT_EQ(odd.quantile(1), 1000);
}

TEST(Series, CountsPartsOfSeconds) {
  Series series;
  series.add_level(0.5, 3.25, 4);
  series.add_level(1.25, 1.75, 2);
  EXPECT_THAT(series.values, testing::ElementsAre(2, 5, 4, 1));
  EXPECT_EQ(series.peak(2, 9), 4);
  EXPECT_THAT(series.means(3, 5), testing::ElementsAre(11.0 / 3, 0.5));
}

// Two viewers and two nodes, measured from 60 s to 180 s.
class Assessing : public testing::Test {
 protected:
  Assessing() {
    Story steady(viewers, 1);
    steady.open(0);
    for (int run = 0; run < 17; ++run) steady.play(10);
    steady.note(Moved{1}).play(9.92).close();
    steady.note(BoxUsage{.joins = {1, 70, 171, 172, 173}});

    Story restless(viewers, 2);
    restless.wait(95)
        .note(Open{"film-1", 0})
        .note(Refused{"full"})
        .wait(4.9)
        .open(0, 0, 0.3)
        .play(10);
    restless.command(Story::Kind::kSeek, 600).play(0.2).effect().play(1).stall(0.3).play(2.84);
    restless.save(1).play(0.04).saved().scan(8).show_scan(24).move_by(24).wait(0.1).show_scan(24);
    restless.resume().play(1).gap(0.4).play(1);
    restless.command(Story::Kind::kSeek, 0).play(3).close();

    for (int second = 0; second < 180; ++second) {
      nodes.usage.push_back({1.0 * second, {Role::kServer, 0}, second < 120 ? 3.0 : 1.0, 0, 0.5});
      nodes.usage.back().reserved = 200 - second;
      nodes.usage.back().groups = 2;
      nodes.usage.push_back(
          {1.0 * second, {Role::kAccess, 0}, 2, 200.0 - second, 0, 0.25, 7, 0.5, 1, 0, {4}});
      nodes.usage.back().groups = 300 - second;
      nodes.usage.back().joins = 3;
    }
  }

  void write(const std::filesystem::path& to, const char* name, const Recording& recording) const {
    if (!exists(to / "facts.json")) begin_run(to, facts);
    Writer writer(to, name);
    for (const auto& [viewer, lines] : recording.viewers) {
      for (const Line& line : lines) writer.write(line.t, viewer, line.event);
    }
    for (const Usage& usage : recording.usage) writer.write(usage);
    for (const Fault& fault : recording.faults) writer.write(fault);
    writer.flush();
  }

  Report whole() const {
    write(dir, "viewers", viewers);
    write(dir, "nodes", nodes);
    return assess(dir);
  }

  TargetResults against(const std::string& limits) const {
    write_report(dir, whole());
    write_text(dir / "targets.toml", "[\"<small>\"]\n" + limits);
    return compare_with_targets(dir, dir / "targets.toml");
  }

  os::testing::TemporaryFolder scratch;
  std::filesystem::path dir = scratch / ".";
  Facts facts{"<small>", "run", 1, 180, 60, 6000};
  Recording viewers;
  Recording nodes;
};

TEST_F(Assessing, WorksOutEveryFigureOverTheMeasuredPeriod) {
  const nlohmann::ordered_json json = report_json(whole());
  const std::vector<std::pair<std::string, double>> expected = {
      {"/viewers_mean", 1.184},
      {"/sessions_refused", 1},
      {"/server_streams_mean", 2},
      {"/server_streams_busiest_minute", 3},
      {"/server_streams_by_minute/2", 1},
      {"/interaction_streams_peak", 0.5},
      {"/server_reserved_peak", 140},
      {"/moves", 1},
      {"/multicast_groups_peak/core", 2},
      {"/multicast_groups_peak/plant", 240},
      {"/multicast_joins_per_s/core", 3},
      {"/multicast_joins_per_s/plant", 0.025},
      {"/merges", 120},
      {"/merge_s/p50", 4},
      {"/plant_streams_mean", 2},
      {"/plant_repair_streams_mean", 0.25},
      {"/synch_buffer_peak_s", 140},
      {"/access_feedback_per_s", 7},
      {"/cpu_cores/access", 0.5},
      {"/start_ms/count", 1},
      {"/start_ms/max", 100},
      {"/control_ms/count", 4},
      {"/control_ms/max", 3000},
      {"/save_ms/max", 40},
      {"/scan_fps_min", 8.696},
      {"/frames_presented", 3000 + 477 + 20},
      {"/verified_share", 1},
      {"/gap_frames", 10},
      {"/stalls", 1},
      {"/stall_ms_max", 300}};
  for (const auto& [path, value] : expected) {
    EXPECT_EQ(json.at(nlohmann::ordered_json::json_pointer(path)), value) << path;
  }
  EXPECT_TRUE(json["passed"]) << json["violation_examples"];
  EXPECT_TRUE(json["cpu_cores"]["store"].is_null());
  EXPECT_TRUE(json["server_feedback_per_s"].is_null());
}

TEST_F(Assessing, AFailoverLastsFromANodesFailureToTheFirstMoveOfEachOfItsViewers) {
  Story(viewers, 3).open(0).play(100).note(Moved{1}).play(10).note(Moved{0}).play(1).close();
  Story(viewers, 4).open(0).play(102).note(Moved{1}).play(1).close();
  Story(viewers, 5).open(0).play(70).note(Moved{1}).play(31).note(Moved{2}).play(1).close();
  const NodeName node{Role::kAccess, 0};
  nodes.faults = {{69, false, "cut", node, Role::kStore},
                  {80, true, "cut", node, Role::kStore},
                  {99.5, false, "kill", node},
                  {105, true, "kill", node}};
  const nlohmann::ordered_json failover = report_json(whole())["failover_ms"];
  EXPECT_EQ(failover["count"], 2);
  EXPECT_NEAR(failover["p50"], 600, 110);
  EXPECT_NEAR(failover["max"], 2600, 110);
}

TEST_F(Assessing, ADigestMadeBeforeTheFaultsAreKnownGivesTheSameReport) {
  Story(viewers, 3).open(0).play(10).stall(1).play(20).stall(1).play(1).close();
  nodes.faults.push_back({9, false, "kill", {Role::kAccess, 0}});
  const std::filesystem::path host = dir / "host";
  const std::filesystem::path merged = dir / "merged";
  write(host, "viewers", viewers);
  write(merged, "nodes", nodes);
  create_directory(merged / "digests");
  write_digest(host, merged / "digests" / "host.json");

  const Report report = assess(merged);
  EXPECT_EQ(report.verdict.broken(), 1);
  EXPECT_EQ(report_json(report), report_json(whole()));
}

TEST_F(Assessing, ADigestMayTellOfANewcomerWhoNeverHadANode) {
  Story(viewers, 3).wait(70).note(Open{"film-1", 0}).note(Refused{"the service is full"});
  write(dir / "host", "viewers", viewers);
  write_digest(dir / "host", dir / "digest.json");
  EXPECT_THAT(Digest::load(dir / "digest.json").evidence.suspicions,
              testing::Contains(testing::Field(&Suspicion::nodes, testing::IsEmpty())));
}

TEST_F(Assessing, ADigestKeepsWhatShowsHowFullTheClusterWas) {
  Digest made;
  made.evidence.stays = {{.from = 1, .until = 9, .node = 3, .streams = 2}};
  made.evidence.standstills = {{.from = 4, .until = 5, .streams = 1}};
  made.evidence.stints = {{.title = "film-1", .rate = from_streams(2.5)}};
  made.save(dir / "digest.json");

  const Evidence loaded = Digest::load(dir / "digest.json").evidence;
  EXPECT_EQ(loaded.stays.at(0).node, 3);
  EXPECT_EQ(loaded.standstills.at(0).until, 5);
  EXPECT_EQ(to_streams(loaded.stints.at(0).rate), 2.5);

  write_text(dir / "digest.json", R"({"evidence": {}, "tally": {}})");
  EXPECT_THROW(Digest::load(dir / "digest.json"), UsageError);
}

TEST_F(Assessing, APlanHasNoFiguresThatAreCountedInFrames) {
  facts.mode = "plan";
  const nlohmann::ordered_json json = report_json(whole());
  for (const char* key : {"frames_presented", "gap_frames", "stalls", "stall_ms_max", "save_ms"}) {
    EXPECT_TRUE(json.at(key).is_null()) << key;
  }
}

TEST_F(Assessing, ThePageKeepsAScenariosNameAsText) {
  const std::string page = report_html(whole());
  EXPECT_THAT(page, HasSubstr("<h1>&lt;small&gt;</h1>"));
  EXPECT_THAT(page, HasSubstr("<polyline"));
  EXPECT_THAT(page, testing::Not(HasSubstr("nan")));
}

TEST_F(Assessing, ATargetIsMissedByAFigureOutOfBoundsOrNull) {
  EXPECT_TRUE(against("stalls = { min = 1, max = 1 }\n'control_ms.max' = { max = 3000 }").met);
  EXPECT_FALSE(against("stalls = { max = 0 }").met);
  EXPECT_FALSE(against("stalls = { min = 2 }").met);
  EXPECT_FALSE(against("'cpu_cores.store' = { max = 3 }").met);
  EXPECT_THROW(against("stals = { max = 0 }"), UsageError);
}

}  // namespace
}  // namespace kvod::lab
