// Whole clusters whose access nodes have flash.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "lab/history/reader.h"
#include "lab/history/session.h"
#include "lab/simulate/faults.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// Every title and scan track fits the flash.
constexpr std::string_view kEvening = R"(
duration_s = 45
cluster = { servers = 3, access_nodes = 2, server_streams = 200, access_streams = 200, synch_buffer_s = 4000, box_buffer_s = 8, flash_s = 100000 }
history = { evenings = 7 }
catalog = { titles = 20, length_s = 1200, bitrate_kbps = 60 }

[[audience]]
name = "evening"
viewers = 60
arrive_s = [0, 5]
titles = { ranks = [1, 20], zipf = 0.5 }
start = "spread"
replace = true
controls_per_hour = 200
controls = [{ kind = "jump" }, { kind = "pause", for_s = 2 }, { kind = "scan", speed = 8, for_s = 2 }]
)";

Report evening_with(const std::vector<std::string>& settings, const Rigger& rigger = {}) {
  const Scratch scratch;
  Report report = simulate(parse_scenario(kEvening, settings), scratch.path(), {}, rigger);
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  EXPECT_EQ(report.tally.gap_frames, 0);
  return report;
}

std::string fault(std::string_view kind, int node, Seconds lasts, std::string_view more = "") {
  return fmt::format("{{at_s=15, for_s={}, kind='{}', target='access:{}'{}}}", lasts, kind, node,
                     more);
}

TEST(Flash, TitlesOnItNeedNoServerEvenAfterARestart) {
  const Report report = evening_with({"fault=[" + fault("kill", 0, 2) + "]"});
  EXPECT_LT(report.tally.server_streams.peak(0, 45), 3);
  EXPECT_NEAR(report.tally.flash_read_streams.mean(8, 14), report.tally.plant_streams.mean(8, 14),
              10);
  EXPECT_EQ(report.tally.flash_written, 0);
}

TEST(Flash, ServersKeepRoomForViewersWhoseFilmsAPeerLacks) {
  const auto empty_the_peers_drive = [](Nodes& nodes) {
    nodes.access[1]->kill();
    nodes.access[1]->wipe();
    nodes.access[1]->restart();
  };
  const Report report =
      evening_with({"cluster.server_streams=30", "catalog.length_s=6000", "cluster.flash_s=500000",
                    "audience.0.viewers=140", "audience.0.arrive_s=[0, 12]",
                    "audience.0.controls_per_hour=0", "fault=[" + fault("kill", 0, 60) + "]"},
                   empty_the_peers_drive);
  EXPECT_GT(report.tally.viewers.mean(25, 45), 40);
}

TEST(Flash, ServersKeepRoomForTheDriveOfANodeWithNoPeer) {
  const Report report = evening_with(
      {"cluster.access_nodes=1", "cluster.server_streams=30", "catalog.length_s=6000",
       "cluster.flash_s=500000", "audience.0.viewers=140", "audience.0.arrive_s=[0, 12]",
       "audience.0.controls_per_hour=0", "fault=[" + fault("flash", 0, 60) + "]"});
  EXPECT_GT(report.tally.viewers.mean(25, 45), 40);
}

TEST(Flash, ATitleOnItOpensWhileAllItsServersAreDown) {
  for (const auto& [servers, dead, nodes] :
       {std::tuple{1, 1, 2}, {3, 3, 1}, {3, 3, 2}, {4, 3, 2}}) {
    SCOPED_TRACE(fmt::format("{} servers, {} nodes", servers, nodes));
    std::string faults;
    for (int server = 0; server < dead; ++server) {
      faults += fmt::format("{{at_s=10, kind='kill', target='server:{}'}},", server);
    }
    const Report report = evening_with(
        {fmt::format("cluster.servers={}", servers), fmt::format("cluster.access_nodes={}", nodes),
         "duration_s=25", "audience.0.viewers=20", "audience.0.arrive_s=[0, 20]",
         "audience.0.controls_per_hour=0", "fault=[" + faults + "]"});
    EXPECT_EQ(report.tally.viewers.mean(23, 25), 20);
  }
}

TEST(Flash, ViewersGoOnWhenTheirNodesRestartBeforeTheServers) {
  for (const int nodes : {1, 2}) {
    SCOPED_TRACE(nodes);
    std::string faults = "{at_s=10, kind='kill', target='server:0'}";
    for (int node = 0; node < nodes; ++node) faults += "," + fault("kill", node, 2);
    const Scenario scenario = parse_scenario(
        kEvening, {"cluster.servers=1", fmt::format("cluster.access_nodes={}", nodes),
                   "duration_s=35", "audience.0.viewers=20", "fault=[" + faults + "]"});
    const Scratch scratch;
    std::vector<Progress> after{{}};  // so many seconds
    const Report report = simulate(scenario, scratch.path(),
                                   [&](Seconds, const Progress& now) { after.push_back(now); });
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
    EXPECT_EQ(after.back().gap_frames, after[22].gap_frames) << "5 s after the nodes are back";
    EXPECT_EQ(after.back().watching, 20);
  }
}

std::string death_with_no_server(int servers_die_at_s) {
  std::string faults = fault("kill", 0, 60);
  for (int server = 0; server < 3; ++server) {
    faults +=
        fmt::format(",{{at_s={}, kind='kill', target='server:{}'}}", servers_die_at_s, server);
  }
  return faults;
}

auto gap_frames_when_a_node_dies_with_no_server(int servers_die_at_s, bool multicast = true) {
  const std::string faults = death_with_no_server(servers_die_at_s);
  const Scenario scenario =
      parse_scenario(kEvening, {"duration_s=35", "audience.0.viewers=20", "fault=[" + faults + "]",
                                fmt::format("network.plant.multicast={}", multicast)});
  const Scratch scratch;
  return simulate(scenario, scratch.path()).tally.gap_frames;
}

TEST(Flash, ANodeWithNoServerTakesADeadPeersViewers) {
  EXPECT_EQ(gap_frames_when_a_node_dies_with_no_server(10), 0);
}

TEST(Flash, ANodeTakesTheViewersOfAPeerThatDiedWithTheServers) {
  EXPECT_EQ(gap_frames_when_a_node_dies_with_no_server(15), 0);
  EXPECT_EQ(gap_frames_when_a_node_dies_with_no_server(15, false), 0);
}

TEST(Flash, ANodeWithNoServerTakesADeadPeersViewersOnLongLines) {
  for (const int delay_ms : {60, 140}) {
    const Scenario scenario = parse_scenario(
        kEvening, {"duration_s=25", "audience.0.viewers=20", "audience.0.controls_per_hour=0",
                   "fault=[" + death_with_no_server(10) + "]",
                   fmt::format("network.plant.delay_ms={}", delay_ms)});
    const Scratch scratch;
    const Report report = simulate(scenario, scratch.path());
    EXPECT_EQ(report.tally.moves, 10) << delay_ms;
    EXPECT_EQ(report.tally.gap_frames, 0) << delay_ms;
  }
}

TEST(Flash, WhoeverWasLetInWithNoServerUpIsNotRefusedAfterARebootAndTheLossOfItsNode) {
  Scratch scratch;
  constexpr std::string_view kFullElsewhere = R"(
duration_s = 16
cluster = { servers = 1, access_nodes = 3, server_streams = 200, access_streams = 10, synch_buffer_s = 600, box_buffer_s = 4, flash_s = 100000 }
history = { evenings = 7 }
catalog = { titles = 20, length_s = 1200, bitrate_kbps = 60 }
audience = [
  { name = "late", viewers = 1, nodes = [0], arrive_s = 8, start = "beginning", controls_per_hour = 0 },
  { viewers = 16, nodes = [1, 2], arrive_s = [1, 3.5], titles = { zipf = 0 }, start = "spread", controls_per_hour = 0 },
]
)";
  int admitted = 0;
  for (int step = 0; step < 11; ++step) {
    const Seconds at = 8.02 + 0.03 * step;
    SCOPED_TRACE(at);
    const std::string text = fmt::format(
        "{}event = [{{ at_s = {}, over_s = 0, audience = 'late', viewers = 1, control = {{ kind = "
        "'reboot' }} }}]\n"
        "fault = [{{ at_s = 6, kind = 'kill', target = 'server:0' }}, {{ at_s = {}, kind = 'kill', "
        "target = 'access:0' }}]",
        kFullElsewhere, at, at);
    const Report report = simulate(parse_scenario(text, {}), scratch.path());
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
    EXPECT_THAT(scratch.history_text(), testing::HasSubstr("the service is full"));
    const history::Recording recording = history::read_file(scratch.path() / "history/all.jsonl");
    const auto sessions = history::sessions_of(0, recording.viewers.at(0), recording.last_t);
    if (!sessions.front().admitted) continue;
    ++admitted;
    EXPECT_TRUE(sessions.at(1).admitted);
  }
  EXPECT_GT(admitted, 0);
  EXPECT_LT(admitted, 11) << "the timings have come to miss the admission";
}

TEST(Flash, ADeadOrHungDrivesViewersMoveToAPeerAndStayThere) {
  for (const std::string& failure :
       {fault("flash", 0, 60), fault("slow-disk", 0, 60, ", read_ms=60000")}) {
    SCOPED_TRACE(failure);
    const Report report = evening_with({"fault=[" + failure + "]"});
    EXPECT_NEAR(report.tally.moves, 31, 2);
    EXPECT_LT(report.tally.server_streams.mean(25, 45), 3);
  }
}

TEST(Flash, WithNoSoundPeerTheServersTakeOver) {
  const Report alone =
      evening_with({"cluster.hub_size=1", "fault=[" + fault("flash", 0, 60) + "]"});
  EXPECT_EQ(std::tuple(alone.tally.moves, alone.tally.stall_ms.count), std::tuple(0, 0));
  EXPECT_GT(alone.tally.server_streams.mean(25, 45), 20);

  const Report both =
      evening_with({fmt::format("fault=[{}, {}]", fault("flash", 0, 60), fault("flash", 1, 60))});
  EXPECT_LE(both.tally.moves, 64);
}

TEST(Flash, ADriveThatWasSlowIsUsedAgainWithNothingRewritten) {
  const Report report =
      evening_with({"cluster.hub_size=1", "duration_s=60",
                    "fault=[" + fault("slow-disk", 0, 5, ", read_ms=1500") + "]"});
  EXPECT_GT(report.tally.server_streams.mean(19, 25), 15);
  EXPECT_LT(report.tally.server_streams.mean(50, 60), 3);
  EXPECT_EQ(report.tally.flash_written, 0);
}

TEST(Flash, ADriveThatCarriesTooFewStreamsServesThoseAndStallsNobody) {
  constexpr Seconds kBlock = 0.48;
  for (const double streams : {40, 80, 120}) {
    SCOPED_TRACE(streams);
    const Report report = evening_with(
        {"cluster.access_nodes=1", "cluster.access_streams=600", "audience.0.viewers=150",
         "audience.0.arrive_s=[0,30]", "audience.0.controls_per_hour=20", "duration_s=100"},
        [&](Nodes& nodes) { nodes.access[0]->disk().transfer = kBlock / streams; });
    EXPECT_EQ(report.tally.stall_ms.count, 0);
    EXPECT_GT(report.tally.flash_read_streams.mean(50, 100), 0.6 * streams);
  }
}

TEST(Flash, ADriveThatIsSlowToAnswerStallsNobodyAndIsUsedAgain) {
  for (const int read_ms : {100, 300, 600, 900}) {
    SCOPED_TRACE(read_ms);
    const std::string slow = fault("slow-disk", 0, 20, fmt::format(", read_ms={}", read_ms));
    const Report report =
        evening_with({"duration_s=80", "audience.0.controls_per_hour=20", "fault=[" + slow + "]"});
    EXPECT_EQ(report.tally.stall_ms.count, 0);
    EXPECT_LT(report.tally.server_streams.mean(70, 80), 3);
  }
}

TEST(Flash, WithNoHistoryItLearnsAndOneMulticastFillsEveryNode) {
  const Report report = evening_with(
      {"history.evenings=0", "cluster.access_nodes=4", "duration_s=170", "catalog.length_s=600",
       "audience.0.titles.ranks=[1,2]", "audience.0.viewers=8", "audience.0.controls_per_hour=0"});
  EXPECT_NEAR(report.tally.flash_written, 4 * 2 * 600, 50);
  EXPECT_LT(report.tally.server_streams.mean(20, 100), 8 + 2 * 5 + 1);
  EXPECT_LT(report.tally.server_streams.mean(160, 170), 0.5);
}

// Large drives, and three titles. One node's viewers watch the first all along its length.
std::vector<std::string> one_hit_at_one_node(const std::string& more = "seed=1") {
  const std::string audiences =
      "audience=[{viewers=60, nodes=[0], titles={ranks=[1,1]}, start='spread', replace=true, "
      "arrive_s=[0,5], controls_per_hour=0}, {viewers=6, titles={ranks=[2,3], zipf=0}, "
      "arrive_s=[0,5], controls_per_hour=0}]";
  return {"history.evenings=0",         "duration_s=180", "cluster.flash_s=5e6",
          "cluster.synch_buffer_s=600", audiences,        more};
}

TEST(Flash, AMuchWatchedTitleIsWrittenAsItPassesEvenWhereNobodyWatchesIt) {
  const Report report = evening_with(one_hit_at_one_node());
  const Report without = evening_with(one_hit_at_one_node("cluster.flash_s=0"));
  EXPECT_NEAR(report.tally.flash_written, 2 * 3 * 1200, 100) << "in the time of two orders";
  EXPECT_LT(report.tally.server_streams.mean(30, 40),
            without.tally.server_streams.mean(30, 40) + 2 * 10 + 3)
      << "each order takes ten";
  EXPECT_LT(report.tally.server_streams.mean(175, 180), 1);
}

TEST(Flash, AFillInPassingOutlastsAFailure) {
  for (const char* target : {"server:busiest", "access:0"}) {
    SCOPED_TRACE(target);
    std::vector<std::string> settings = one_hit_at_one_node(
        fmt::format("fault=[{{at_s=25, for_s=10, kind='kill', target='{}'}}]", target));
    settings.emplace_back("duration_s=330");
    EXPECT_LT(evening_with(settings).tally.server_streams.mean(325, 330), 1);
  }
}

TEST(Flash, NothingIsWrittenWhileAReadWaits) {
  const auto written = [](int read_ms) {
    const auto slow = [read_ms](Nodes& nodes) {
      for (const auto& node : nodes.access) node->disk().slow_reads.insert(read_ms / 1000.0);
    };
    return evening_with({"history.new_titles=0.3", "audience.0.viewers=150",
                         "audience.0.controls_per_hour=0"},
                        slow)
        .tally.flash_written;
  };
  EXPECT_LT(written(220), written(1) / 2);
}

}  // namespace
}  // namespace kvod::lab::simulate
