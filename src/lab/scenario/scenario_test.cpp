#include "lab/scenario/scenario.h"

#include <gmock/gmock.h>

#include "base/core/error.h"

namespace kvod::lab {
namespace {

constexpr std::string_view kLeast = "duration_s = 60\n[[audience]]\nname = 'a'\nviewers = 10\n";
const std::filesystem::path kScenarios = std::filesystem::path(KVOD_SOURCE_DIR) / "scenarios";

TEST(Scenario, ReadsEveryFileThatComesWithIt) {
  int read = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(kScenarios)) {
    if (entry.is_directory() || entry.path().filename() == "targets.toml") continue;
    EXPECT_EQ(load_scenario(entry.path()).name, entry.path().stem());
    ++read;
  }
  EXPECT_GE(read, 8);
}

TEST(Scenario, DefaultsAreThoseOfFridayNight) {
  const auto defaults = [](const Scenario& of) {
    const auto& [servers, nodes, server_streams, node_streams, buffer, box, flash, hub, lanes,
                 speed, groups, sites, site_room, store_groups] = of.cluster;
    return std::tuple(servers, nodes, server_streams, node_streams, buffer, box, flash, hub, lanes,
                      speed, groups, sites, site_room, store_groups, of.catalog.titles,
                      of.catalog.shortest, of.catalog.longest, of.catalog.bitrate_kbps,
                      of.catalog.fps, of.network.core, of.network.plant);
  };
  EXPECT_EQ(defaults(parse_scenario(kLeast)),
            defaults(load_scenario(kScenarios / "friday-night.toml")));
}

TEST(Scenario, ReadsControlsEventsAndFaults) {
  const Scenario match = load_scenario(kScenarios / "match-night.toml");
  const ControlSpec& skip = match.audiences[0].controls[1];
  EXPECT_EQ(std::tuple(skip.by.low, skip.by.high, skip.presses.high, skip.every.low),
            std::tuple(30, 30, 4, 0.5));
  EXPECT_TRUE(match.audiences[0].controls[0].lasts.exponential);
  EXPECT_EQ(match.audiences[1].start, AudienceSpec::Start::kTogether);
  EXPECT_EQ(match.events[0].audience, 1);
  EXPECT_EQ(match.events[0].control.speed, -8);

  const FaultSpec cut = load_scenario(kScenarios / "failures.toml").faults[2];
  EXPECT_EQ(std::tuple(cut.kind, cut.role, cut.index, cut.from, cut.one_way),
            std::tuple(FaultKind::kCut, Role::kAccess, std::nullopt, Role::kBoxes, true));
}

TEST(Scenario, ReadsGreyFaultsAndLines) {
  const Scenario grey = load_scenario(kScenarios / "grey-failures.toml");
  EXPECT_EQ(std::tuple(grey.faults[0].share, grey.faults[0].from), std::tuple(0.5, Role::kBoxes));
  EXPECT_EQ(grey.faults[1].mtu, 1000);
  EXPECT_EQ(grey.faults[2].kind, FaultKind::kNoMulticast);
  EXPECT_EQ(std::tuple(grey.faults[3].flap->on, grey.faults[3].flap->off), std::tuple(0.2, 0.1));
  EXPECT_EQ(grey.faults[4].read_time, 5);
  EXPECT_EQ(grey.faults[6].loss, 0.3);
  EXPECT_EQ(std::tuple(grey.audiences[2].plant.leave_ms, grey.audiences[2].plant.multicast),
            std::tuple(2000, false));
}

TEST(Scenario, ReadsHubsAndEachAudiencesBoxes) {
  const Scenario scenario =
      parse_scenario(kLeast, {"cluster.hub_size=3", "audience.1={viewers=1, box_buffer_s=300}"});
  EXPECT_EQ(std::tuple(scenario.cluster.hub_of(2), scenario.cluster.hub_of(3)), std::tuple(0, 1));
  EXPECT_EQ(parse_scenario(kLeast).cluster.hub_of(15), 0);
  EXPECT_EQ(scenario.box_buffer_of(scenario.audiences[0]), 44);
  EXPECT_EQ(scenario.box_buffer_of(scenario.audiences[1]), 300);
}

TEST(Scenario, AFaultOfASiteStrikesItsServersAndItsMachineOfTheStore) {
  const auto struck = [](std::string_view fault) {
    const Scenario scenario = parse_scenario(
        kLeast,
        {"cluster.servers=7", "cluster.sites=3", fmt::format("fault.0={{at_s=1, {}}}", fault)});
    std::vector<std::string> nodes;
    nodes.reserve(scenario.faults.size());
    for (const FaultSpec& each : scenario.faults) {
      nodes.push_back(NodeName{each.role, each.index.value()}.to_string());
    }
    return nodes;
  };
  EXPECT_THAT(struck("kind='cut', target='site:1'"),
              testing::ElementsAre("server:1", "server:4", "store:1"));
  for (const char* target : {"site:3", "site:-1", "site:", "site:east"}) {
    EXPECT_THROW(struck(fmt::format("kind='kill', target='{}'", target)), UsageError) << target;
  }
  EXPECT_THROW(struck("kind='slow-disk', target='site:0', read_ms=9"), UsageError);
}

TEST(Scenario, HistoryIsRefusedByNameWhereFlashCannotBeFilled) {
  const Scenario friday = load_scenario(kScenarios / "friday-flash.toml");
  EXPECT_EQ(std::tuple(friday.cluster.flash, friday.past->evenings, friday.past->new_titles),
            std::tuple(10'666'000, 7, 0.02));
  EXPECT_THAT([&] { refuse_history(friday); },
              testing::ThrowsMessage<UsageError>(testing::StartsWith("history.evenings:")));
}

TEST(Scenario, SettingsReachIntoTablesAndListsAndMakeThem) {
  const Scenario scenario = parse_scenario(
      kLeast,
      {"seed=7", "cluster.servers=4", "audience.0.viewers=500", "audience.0.start=spread",
       "network.plant.burst=8", "audience.0.plant={ loss = 0.2 }", "catalog.length_s=[1, 2]",
       "catalog.length_s.1=9", "fault.0={at_s=1, kind='kill', target='store:2'}"});
  EXPECT_EQ(scenario.catalog.seed, 7);
  EXPECT_EQ(scenario.cluster.servers, 4);
  EXPECT_EQ(scenario.audiences[0].viewers, 500);
  EXPECT_EQ(scenario.audiences[0].start, AudienceSpec::Start::kSpread);
  EXPECT_EQ(scenario.audiences[0].plant,
            (line::Impairment{.loss = 0.2, .burst = 8, .delay_ms = 8}));
  EXPECT_EQ(scenario.catalog.longest, 9);
  EXPECT_EQ(scenario.faults.at(0).index, 2);
}

TEST(Scenario, TakesAByteOrderMarkAndCarriageReturns) {
  EXPECT_EQ(parse_scenario("\xEF\xBB\xBF"
                           "duration_s = 9\r\n[[audience]]\r\nviewers = 1\r\n")
                .duration,
            9);
}

TEST(Scenario, EveryBoxMustHoldALeadOfTheLargestTitle) {
  EXPECT_NO_THROW(parse_scenario(kLeast, {"catalog.rates=[1, 2]", "audience.0.box_buffer_s=8"}));
  EXPECT_THROW(parse_scenario(kLeast, {"catalog.rates=[1, 2]", "audience.0.box_buffer_s=7"}),
               UsageError);
}

TEST(Scenario, NamesTheKeyOfEachMistake) {
  const std::vector<std::pair<std::string, std::string>> mistakes = {
      {"sead=1", "sead: unknown key"},
      {"cluster.server=4", "cluster.server: unknown key"},
      {"cluster.servers=0", "cluster.servers:"},
      {"cluster.servers=many", "cluster.servers:"},
      {"cluster.box_buffer_s=3", "cluster.box_buffer_s:"},
      {"duration_s=nan", "duration_s:"},
      {"measure_from_s=60", "measure_from_s:"},
      {"catalog.length_s=[9, 2]", "catalog.length_s:"},
      {"catalog.rates=0.5", "catalog.rates:"},
      {"catalog.rates=[1, 0]", "catalog.rates:"},
      {"catalog.rates=[nan]", "catalog.rates:"},
      {"catalog.rates=[3.1]", "catalog.rates:"},
      {"network.plant.line_streams=0", "network.plant.line_streams:"},
      {"network.core.line_streams=16", "network.core.line_streams:"},
      {"catalog.fps=5", "catalog.fps:"},
      {"catalog.bitrate_kbps=1", "catalog.bitrate_kbps"},
      {"catalog.files=['no-such-film.mp4']", "catalog.files:"},
      {"network.plant.loss=1.5", "network.plant.loss:"},
      {"audience=[]", "audience:"},
      {"audience.2.viewers=1", "audience.2.viewers:"},
      {"audience.0.viewers.more=1", "audience.0.viewers.more:"},
      {"audience.1={name='a', viewers=1}", "audience.1.name:"},
      {"audience.0.titles.ranks=[1, 6001]", "audience.0.titles.ranks:"},
      {"audience.0.nodes=[16]", "audience.0.nodes:"},
      {"audience.0.start=middle", "audience.0.start:"},
      {"audience.0.quit={share=1}", "audience.0.quit.after_s:"},
      {"audience.0.controls_per_hour=6", "audience.0.controls:"},
      {"audience.0.controls=[{kind='scan', speed=1, for_s=1}]", "audience.0.controls.0.speed:"},
      {"audience.0.controls=[{kind='jump', by_s=1}]", "audience.0.controls.0.by_s: unknown"},
      {"event=[{at_s=1, audience='b'}]", "event.0.audience:"},
      {"event=[{at_s=1, audience='a', viewers=11}]", "event.0.viewers:"},
      {"fault=[{at_s=1, kind='kill', target='server:40'}]", "fault.0.target:"},
      {"fault=[{at_s=1, kind='kill', target='store:busiest'}]", "fault.0.target:"},
      {"fault=[{at_s=1, kind='kill', target='store:0', from='boxes'}]", "fault.0.from:"},
      {"fault=[{at_s=1, kind='narrow', target='access:0'}]", "fault.0.share:"},
      {"fault=[{at_s=1, kind='narrow', target='store:0', share=0.5}]", "fault.0.target:"},
      {"fault=[{at_s=1, kind='lossy', target='access:0', loss=2}]", "fault.0.loss:"},
      {"fault=[{at_s=1, kind='mtu', target='access:0', bytes=20}]", "fault.0.bytes:"},
      {"fault=[{at_s=1, kind='cut', target='access:0', bytes=900}]", "fault.0.bytes:"},
      {"fault=[{at_s=1, kind='cut', target='access:0', flap_s=[1, 0]}]", "fault.0.flap_s:"},
      {"fault=[{at_s=1, kind='cut', target='access:0', flap_s=1}]", "fault.0.flap_s:"},
      {"fault=[{at_s=1, kind='kill', target='access:0', flap_s=[1, 1]}]", "fault.0.flap_s:"},
      {"fault=[{at_s=1, kind='slow-disk', target='store:0', read_ms=9}]", "fault.0.target:"},
      {"fault=[{at_s=1, kind='flash', target='access:0'}]", "fault.0.target:"},
      {"audience.0.misconduct={kind='sulk'}", "audience.0.misconduct.kind:"},
      {"fault=[{at_s=1, kind='slow-cpu', target='access:0', speed=0.5}]", "fault.0.kind:"},
      {"fault=[{at_s=1, kind='pause', target='access:0', speed=0.5}]", "fault.0.speed:"},
      {"cluster.cpu_speed=0", "cluster.cpu_speed:"},
      {"cluster.sites=0", "cluster.sites:"},
      {"cluster.sites=41", "cluster.sites:"},
      {"fault=[{at_s=1, kind='kill', target='site:0'}]", "fault.0.target: needs cluster.sites"},
      {"cluster.hub_size=0", "cluster.hub_size:"},
      {"cluster.flash_s=-1", "cluster.flash_s:"},
      {"history.new_titles=2", "history.new_titles:"},
      {"network.plant.queue_kb=1", "network.plant.queue_kb:"},
      {"network.plant.multicast=0", "network.plant.multicast:"},
      {"network.core.queue_kb=64", "network.core.queue_kb:"},
      {"audience.0.box_buffer_s=3", "audience.0.box_buffer_s:"},
      {"seed", "--set seed"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse_scenario(kLeast, {mistake.first}); },
                testing::ThrowsMessage<UsageError>(testing::StartsWith(mistake.second)));
  }
}

}  // namespace
}  // namespace kvod::lab
