#include "operate/cluster/cluster.h"

#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <set>

#include "base/os/test_support.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/local.h"
#include "operate/cluster/readdress.h"

namespace kvod::cluster {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kStore = R"(store = [
  { id = 0, address = "10.0.0.1" }, { id = 1, address = "10.0.0.2" }, { id = 2, address = "10.0.0.3" }]
)";
constexpr std::string_view kAccess = "access = [{ id = 0, address = \"10.0.2.1\" }]\n";
constexpr std::string_view kServer = "server = [{ id = 4, address = \"10.0.0.1\" }]\n";

class ClusterTest : public testing::Test {
 protected:
  Cluster read(std::string_view text) const {
    std::ofstream(folder / "cluster.toml") << text;
    return load(folder);
  }
  Cluster read_with(std::string_view more, std::string_view server = kServer) const {
    return read(fmt::format("{}{}{}{}", kStore, kAccess, server, more));
  }

  const os::testing::TemporaryFolder temporary;
  const fs::path& folder = temporary.path();
};

TEST_F(ClusterTest, IsGivenAMembersNewAddressOnTheLineOfItsByteOrderMark) {
  const Cluster cluster = read(fmt::format(
      "\xEF\xBB\xBFstore = [{{ id = 0, address = \"10.0.0.1\" }}]\n{}{}", kAccess, kServer));
  const NodeName member{Role::kStore, 0};
  const Address address{0x0A000009, 7400};
  readdress(cluster, member, address);
  EXPECT_EQ(load(folder).node(member).address, address);
}

TEST_F(ClusterTest, NeedsOnlyTheNodesAndTakesAByteOrderMarkAndCrlf) {
  const Cluster cluster =
      read(fmt::format("\xEF\xBB\xBF# ours\r\n{}{}{}gro = false\r\n", kStore, kAccess, kServer));
  const NodeName server = NodeName::parse("server:4");
  EXPECT_FALSE(cluster.gro);
  EXPECT_EQ(cluster.node(server).address.to_string(), "10.0.0.1:7410");
  EXPECT_EQ(cluster.node(server).folder, folder / "server-4");
  EXPECT_EQ(cluster.groups(server).first.to_string(), "239.64.128.1:7430");
  EXPECT_EQ(cluster.beacon({Role::kAccess, 0}).to_string(), "239.128.1.0:7431");
  EXPECT_FALSE(cluster.emulation);
}

TEST_F(ClusterTest, TheManualsExampleLoadsAndShowsTheRealDefaults) {
  std::string page;
  std::getline(std::ifstream(KVOD_SOURCE_DIR "/docs/cluster-file.md"), page, '\0');
  const std::size_t start = page.find("```toml") + 7;
  const Cluster shown = read(page.substr(start, page.find("```", start) - start));
  const Cluster defaults;
  EXPECT_EQ(shown.budgets, defaults.budgets);
  EXPECT_EQ(shown.gone_after_s, defaults.gone_after_s);
  EXPECT_EQ(shown.groups({Role::kServer, 1}).first, GroupRange{defaults.core.first_group}[8193]);
  EXPECT_EQ(shown.plant.first_group, defaults.plant.first_group);
  EXPECT_EQ(shown.node({Role::kServer, 0}).folder, "/srv/films");
  EXPECT_EQ(shown.node({Role::kServer, 1}).folder, "/var/lib/kvod/server-1");
}

TEST_F(ClusterTest, NoNodeIsGivenAGroupThatSwitchesFlood) {
  EXPECT_FALSE(Cluster().core.first_group.is_flooded());
  EXPECT_FALSE(Cluster().plant.first_group.is_flooded());
  for (const std::string_view first : {"239.128.0.0", "232.0.0.77", "225.127.255.200"}) {
    const Cluster cluster =
        read(fmt::format("{}{}access = [{{ id = 0, address = \"10.0.2.1\" }}, {{ id = 1, address = "
                         "\"10.0.2.2\" }}]\n"
                         "[plant]\nfirst_group = \"{}\"\ngroups_per_node = 100\n",
                         kStore, kServer, first));
    std::set<Address> used;
    for (const Node& node : cluster.all(Role::kAccess)) {
      used.insert(cluster.beacon(node.name));
      const GroupRange groups = cluster.groups(node.name);
      for (std::uint32_t i = 0; i < groups.count; ++i) used.insert(groups[i]);
    }
    EXPECT_EQ(used.size(), 200) << first;
    for (const Address group : used) EXPECT_GE(group.ip & 0x7FFFFF, 256) << group.to_string();
  }
}

TEST_F(ClusterTest, AccessNodesThatNameOneHubAreOneAnothersPeers) {
  save(read(fmt::format("{}{}{}", kStore, kServer, R"(access = [
      { id = 0, address = "10.0.2.1", hub = "east" }, { id = 1, address = "10.0.2.2" },
      { id = 2, address = "10.0.2.3", hub = "east" }])")));
  const Directory directory = load(folder).directory();
  EXPECT_THAT(directory.hub_of(AccessId{2}), testing::ElementsAre(AccessId{0}, AccessId{2}));
  EXPECT_THAT(directory.hub_of(AccessId{1}), testing::ElementsAre(AccessId{1}));
}

TEST_F(ClusterTest, AnyNodeMayNameItsSite) {
  save(read(R"(store = [{ id = 0, address = "10.0.0.1", site = "Köln" }]
      server = [{ id = 0, address = "10.0.1.1", site = "Köln" }, { id = 1, address = "10.0.1.2" }]
      access = [{ id = 0, address = "10.0.2.1", site = "mill" }]
      recorder = [{ id = 0, address = "10.0.3.1", site = "mill" }])"));
  const Cluster cluster = load(folder);
  EXPECT_EQ(cluster.node({Role::kStore, 0}).site, "Köln");
  EXPECT_EQ(cluster.node({Role::kRecorder, 0}).site, "mill");
  const Directory directory = cluster.directory();
  EXPECT_THAT(directory.sites, testing::ElementsAre(testing::Pair(ServerId{0}, "Köln")));
  EXPECT_EQ(directory.access_nodes.at(AccessId{0}).site, "mill");
  EXPECT_TRUE(directory.site_room);
}

TEST_F(ClusterTest, ARackIsASiteForWhichNoRoomIsKeptUnlessThatIsAskedFor) {
  constexpr std::string_view kRacked = R"(server = [{ id = 4, address = "10.0.0.1", rack = "a" }]
)";
  save(read_with("", kRacked));
  EXPECT_EQ(load(folder).directory().sites.at(ServerId{4}), "a");
  EXPECT_FALSE(load(folder).directory().site_room);
  EXPECT_TRUE(read_with("site_room = true", kRacked).site_room);
  EXPECT_THAT(
      [&] {
        read_with("", R"(server = [{ id = 4, address = "10.0.0.1", rack = "a", site = "b" }])");
      },
      ThrowsMessage<UsageError>(HasSubstr("rack: is the older name of `site`")));
}

TEST_F(ClusterTest, AGatewayKeepsItsHubAndSendsRtspByUdpOnlyIfTold) {
  save(read(fmt::format("{}{}{}", kStore, kServer, R"(
      access = [{ id = 0, address = "10.0.2.1", hub = "east" }]
      gateway = [{ id = 0, address = "10.0.3.1", hub = "east", rtsp_udp = true },
                 { id = 1, address = "10.0.3.2" }])")));
  const std::vector<Node> gateways = load(folder).all(Role::kGateway);
  EXPECT_EQ(gateways[0].hub, "east");
  EXPECT_TRUE(gateways[0].rtsp_udp);
  EXPECT_FALSE(gateways[1].rtsp_udp);
}

TEST_F(ClusterTest, AnApiNodeKeepsItsInboxAndCertificate) {
  save(read(fmt::format("{}{}{}", kStore, kServer, R"(
      access = [{ id = 0, address = "10.0.2.1" }]
      api = [{ id = 0, address = "10.0.3.1", inbox = ["/srv/in", "new"], certificate = "a.pem" }])")));
  const Node node = load(folder).node({Role::kApi, 0});
  EXPECT_THAT(node.inbox, testing::ElementsAre("/srv/in", folder / "new"));
  EXPECT_EQ(node.private_key, folder / "a.pem");
  EXPECT_EQ(node.health_address().to_string(), "10.0.3.1:7600");
}

TEST_F(ClusterTest, APublicUrlIsAWebAddressWithAPlainPrefix) {
  const auto kept = [&](std::string_view url) {
    save(read(fmt::format(R"({}{}
        access = [{{ id = 0, address = "10.0.2.1" }}]
        gateway = [{{ id = 0, address = "10.0.3.1", public_url = "{}" }}])",
                          kStore, kServer, url)));
    return load(folder).all(Role::kGateway)[0].public_url;
  };
  EXPECT_EQ(kept("http://tv.example"), "http://tv.example");
  EXPECT_EQ(kept("https://[2001:db8::1]:8443/a/b.c/"), "https://[2001:db8::1]:8443/a/b.c");
  for (const char* url : {"", "tv.example", "rtsp://tv", "https://", "https://a@tv",
                          "https://tv/a b", "https://tv/a?b", "https://tv//a", "https://tv/../a"}) {
    EXPECT_THAT([&] { kept(url); },
                testing::ThrowsMessage<UsageError>(testing::HasSubstr("public_url: must be")))
        << url;
  }
}

TEST_F(ClusterTest, NamesTheKeyAndTheRule) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {"[budgets]\nserver_stream = 5", "budgets.server_stream: unknown key"},
      {"[budgets]\nbox_buffer_s = 3", "budgets.box_buffer_s: must be a number from 4"},
      {"[budgets]\nbitrate_kbps = nan", "budgets.bitrate_kbps: must be a number"},
      {"[core]\nttl = 1.5", "core.ttl: must be a whole number from 0 to 255"},
      {"[core]\nfirst_group = \"10.0.0.0\"", "core.first_group: must be a multicast address"},
      {"[core]\nfirst_group = \"239.255.255.0\"", "core.first_group: leaves no room"},
      {"[plant]\nfirst_group = \"239.64.1.0\"", "plant.first_group: the plant's groups overlap"},
      {"[generated]\nlength_s = [9, 8]", "generated.length_s: must be a number or [least, most]"},
      {"[emulation]\ncore = { loss = 2 }", "emulation.core.loss: must be a number from 0 to 1"},
      {"gro = \"no\"", "gro: must be true or false"},
      {"gateway = 3", "gateway: must be a list of tables"},
      {"[[gateway]]\nid = 0", "gateway.0.address: is required"},
      {"[[gateway]]\nid = 0\naddress = \"node1\"", "gateway.0.address: must be the machine's own"},
      {"[[gateway]]\nid = 0\naddress = \"10.0.0.1:7402\"",
       "needs 10.0.0.1:7402, which store:0 has"},
      {"[[gateway]]\nid = 0\naddress = \"10.0.0.1:65535\"", "its port must be from 1 to 65534"},
      {"[[gateway]]\nid = 0\naddress = \"10.0.3.1\"\nhub = \"west\"",
       "no access node is in the hub \"west\" of gateway:0"},
      {"[budgets", "cluster.toml:5:"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { read_with(bad.first); }, ThrowsMessage<UsageError>(HasSubstr(bad.second)));
  }
}

TEST_F(ClusterTest, RefusesMissingMisspeltAndRepeatedNodes) {
  EXPECT_THAT([&] { read_with("", ""); },
              ThrowsMessage<UsageError>(HasSubstr("server: at least one is required")));
  EXPECT_THAT([&] { read_with("", "servers = []"); },
              ThrowsMessage<UsageError>(HasSubstr("servers: unknown key")));
  const std::string_view twice =
      R"(server = [{ id = 1, address = "10.0.1.1" }, { id = 1, address = "10.0.1.2" }])";
  EXPECT_THAT([&] { read_with("", twice); },
              ThrowsMessage<UsageError>(HasSubstr("server.1.id: is used twice")));
  EXPECT_THROW(NodeName::parse("server"), UsageError);
  EXPECT_THROW(load(folder / "missing.toml"), UsageError);
}

TEST_F(ClusterTest, ReadsBackWhatItWroteEvenAfterTheFolderMoves) {
  Cluster written = LoopbackSlice().lay_out(folder / "it's \"here\"", {.gateway = true});
  written.budgets.synch_buffer_s = 60.5;
  written.generated = {.seed = ~0ULL, .titles = 9, .shortest_s = 20, .longest_s = 30};
  written.emulation = Emulation{7, {.loss = 0.001, .delay_ms = 1}, {.burst = 8, .join_ms = 50}};
  save(written);
  fs::rename(written.file.parent_path(), folder / "moved");

  const Cluster read = load(folder / "moved");
  EXPECT_EQ(read.keys, folder / "moved/keys.toml");
  EXPECT_EQ(read.nodes.size(), 9);
  EXPECT_EQ(read.nodes.back().address, written.nodes.back().address);
  EXPECT_EQ(read.plant.first_group, written.plant.first_group);
  EXPECT_EQ(read.plant.ttl, 0);
  EXPECT_EQ(read.budgets.synch_buffer_s, 60.5);
  EXPECT_EQ(read.generated.seed, ~0ULL);
  EXPECT_EQ(read.emulation->core, written.emulation->core);
  EXPECT_EQ(read.emulation->plant, written.emulation->plant);
}

TEST_F(ClusterTest, EachGroupOfTheStoreHasItsOwnMembersInTheOrderOfTheirIds) {
  save(read(fmt::format("{}{}{}", kAccess, kServer, R"(store = [
      { id = 0, address = "10.0.0.1" }, { id = 9, address = "10.0.0.1:7500", group = 1 },
      { id = 1, address = "10.0.0.2" }, { id = 7, address = "10.0.0.2:7500", group = 1 },
      { id = 2, address = "10.0.0.3" }, { id = 8, address = "10.0.0.3:7500", group = 1 }])")));
  const Cluster cluster = load(folder);
  make_keys(cluster);
  const std::vector<store::StoreConfig> groups = store_config(cluster).groups();
  ASSERT_EQ(groups.size(), 2);
  EXPECT_THAT(groups[0].ids, testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(groups[1].ids, testing::ElementsAre(7, 8, 9));
  EXPECT_EQ(groups[1].members[2].to_string(), "10.0.0.1:7500");
  EXPECT_EQ(place_in_group(cluster, cluster.node({Role::kStore, 9})), 2);
  EXPECT_EQ(groups[1].of_group(0).members, groups[0].members);
}

TEST_F(ClusterTest, RefusesAGroupOfTheStoreThatIsNotWhole) {
  const std::pair<std::string_view, std::string_view> cases[] = {
      {R"({ id = 1, address = "10.0.0.2", group = 2 })", "group 1 has 0 members"},
      {R"({ id = 1, address = "10.0.0.2", group = 1 }, { id = 2, address = "10.0.0.3", group = 1 })",
       "group 1 has 2 members"},
      {R"({ id = 0, address = "10.0.0.2", group = 1 })", "id: is used twice"},
      {R"({ id = 1, address = "10.0.0.2", group = 65 })", "store.1.group"},
      {R"({ id = 1, address = "10.0.0.2" })", "further members need a `group`"},
  };
  for (const auto& bad : cases) {
    const std::string text = fmt::format(R"({}{}store = [{{ id = 0, address = "10.0.0.1" }}, {}])",
                                         kAccess, kServer, bad.first);
    EXPECT_THAT([&] { read(text); }, ThrowsMessage<UsageError>(HasSubstr(bad.second)));
  }
}

TEST_F(ClusterTest, NeverReplacesKeys) {
  const Cluster cluster = read_with("");
  EXPECT_THAT([&] { load_keys(cluster); }, ThrowsMessage<Error>(HasSubstr("kvod keys")));
  EXPECT_TRUE(make_keys(cluster));
  const auth::Keys first = load_keys(cluster);
  EXPECT_FALSE(make_keys(cluster));
  EXPECT_EQ(load_keys(cluster), first);
}

TEST_F(ClusterTest, TwoLocalClustersShareNoAddressOrGroupAndOneCannotRunTwice) {
  const LoopbackSlice first_slice;
  const LoopbackSlice second_slice;
  const Cluster first = first_slice.lay_out(folder, {});
  const Cluster second = second_slice.lay_out(folder, {});
  EXPECT_NE(first.nodes[0].address.ip >> 12, second.nodes.back().address.ip >> 12);
  EXPECT_GE(std::abs(first.core.first_group.port - second.core.first_group.port), 2);
  EXPECT_THAT([&] { LoopbackSlice{first}; }, ThrowsMessage<Error>(HasSubstr("running already")));
  EXPECT_THROW(LoopbackSlice{read_with("")}, UsageError);
}

TEST_F(ClusterTest, AProcessLogsAndReportsHowItEnded) {
  Process failing({"/bin/sh", "-c", "echo trouble >&2; exit 3"}, folder / "log");
  EXPECT_EQ(failing.wait(30s), 3);
  std::string line;
  std::getline(std::ifstream(folder / "log"), line);
  EXPECT_EQ(line, "trouble");

  Process busy({"/bin/sh", "-c", "(while :; do :; done) & wait"}, folder / "log");
  while (busy.cpu_time() < 0.05) ASSERT_FALSE(busy.wait(10ms));  // all spent by its child
  busy.kill();
  EXPECT_EQ(busy.exit_code(), 128 + SIGKILL);
  EXPECT_GE(busy.cpu_time(), 0.05);
  EXPECT_THROW(Process({"/no/such/program"}, folder / "log"), Error);
}

}  // namespace
}  // namespace kvod::cluster
