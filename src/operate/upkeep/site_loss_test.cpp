#include "operate/upkeep/site_loss.h"

#include <gmock/gmock.h>

#include "base/core/inventory.h"

namespace kvod::upkeep {
namespace {

using cluster::Role;
using Json = nlohmann::json;
using testing::ElementsAre;
using testing::HasSubstr;

// Sites "0" to "2", each with two servers and one node of the store, of the hub and of recorders.
class SiteLoss : public testing::Test {
 protected:
  SiteLoss() {
    for (std::uint32_t id = 0; id < 6; ++id) {
      add(Role::kServer, id, {{"nodes_up", 3}, {"load", {{"lasting", 60}, {"for_guests", 31}}}});
      holdings.directory.servers[ServerId{id}] = {};
      if (id >= 3) continue;
      add(Role::kStore, id, Json::object());
      add(Role::kRecorder, id, Json::object());
      add(Role::kAccess, id,
          {{"servers_up", 6},
           {"capacity", 100},
           {"policy", {{"reserved_streams", 60}, {"exposure", 70}}}});
    }
  }

  void add(Role role, std::uint32_t id, Json status) {
    cluster.nodes.push_back({.name = {role, id}, .site = std::to_string(id % 3)});
    const std::string name = cluster.nodes.back().name.to_string();
    status.update({{"node", name}, {"healthy", true}});
    statuses[name] = std::move(status);
  }
  void stop(const std::string& name) { statuses[name] = {{"node", name}, {"healthy", false}}; }

  std::vector<std::string> whys() const {
    std::vector<std::string> found;
    for (const Json& site : judge_sites(cluster, statuses, holdings)) {
      found.push_back(site["why"]);
      EXPECT_EQ(site["could_be_lost"], found.back().empty());
    }
    return found;
  }

  cluster::Cluster cluster;
  Json statuses;
  Holdings holdings;
};

TEST_F(SiteLoss, IsBorneByASoundClusterAndOnlyByASiteThatHoldsWhatIsDown) {
  EXPECT_THAT(whys(), ElementsAre("", "", ""));
  stop("store:1");
  EXPECT_THAT(whys(), ElementsAre(HasSubstr("no majority"), "", HasSubstr("no majority")));
}

TEST_F(SiteLoss, NeedsAMajorityInEveryGroupOfTheStore) {
  for (const std::uint32_t id : {3, 6, 4}) {
    add(Role::kStore, id, Json::object());
    cluster.nodes.back().group = 1;
  }
  EXPECT_THAT(whys(), ElementsAre("the store would have no majority in group 1", "", ""));
}

TEST_F(SiteLoss, NeedsRoomOnTheServersThatWorkElsewhere) {
  statuses["server:4"]["draining"] = true;
  const std::string why = "its servers carry 120 streams, and the others have room for 93";
  EXPECT_THAT(whys(), ElementsAre(why, "", why));
}

TEST_F(SiteLoss, IsNotPromisedWhereRoomIsKeptForOneMachine) {
  cluster.site_room = false;
  EXPECT_THAT(whys(), testing::Each(HasSubstr("site_room is off")));
  for (cluster::Node& node : cluster.nodes) {
    if (node.name.role == Role::kServer && node.site == "2") node.site = "1";
  }
  const auto too_few = HasSubstr("in 2 of the 3 sites");
  EXPECT_THAT(whys(), ElementsAre(too_few, too_few, ""));
}

TEST_F(SiteLoss, NeedsRoomInEachHubThatItStrikes) {
  statuses["access:0"]["policy"]["exposure"] = 81;
  EXPECT_THAT(whys(), ElementsAre(HasSubstr("would pass on 81 streams"), "", ""));
  std::ranges::find(cluster.nodes, cluster::NodeName{Role::kAccess, 0}, &cluster::Node::name)->hub =
      "east";
  EXPECT_EQ(whys()[0], "no access node of hub \"east\" works elsewhere");
}

TEST_F(SiteLoss, NeedsAnotherGateway) {
  add(Role::kGateway, 1, Json::object());
  EXPECT_THAT(whys(), ElementsAre("", "no gateway works elsewhere", ""));
  add(Role::kGateway, 2, Json::object());
  EXPECT_THAT(whys(), ElementsAre("", "", ""));
}

TEST_F(SiteLoss, NeedsACopyOfEveryFilmElsewhere) {
  holdings.directory.put({.id = TitleId{7}, .name = "Night Train"});
  const auto stock = std::make_shared<const Inventory>(Inventory{.films = {TitleId{7}}});
  holdings.directory.inventories = {{ServerId{2}, stock}, {ServerId{5}, stock}};
  EXPECT_THAT(whys(), ElementsAre("", "", HasSubstr("no server elsewhere has \"Night Train\"")));
  holdings.directory.inventories[ServerId{0}] = stock;
  for (const char* holder : {"server:0", "server:2", "server:5"}) {
    statuses[holder]["load"]["for_guests"] = 120;
  }
  EXPECT_THAT(whys(), ElementsAre("", "", ""));
}

TEST_F(SiteLoss, NeedsACopyOfARetiredFilmToo) {
  holdings.directory.put({.id = TitleId{7}, .name = "Night Train", .retired = true});
  const auto stock = std::make_shared<const Inventory>(Inventory{.films = {TitleId{7}}});
  holdings.directory.inventories = {{ServerId{2}, stock}};
  EXPECT_THAT(whys(), ElementsAre("", "", HasSubstr("no server elsewhere has")));
}

TEST_F(SiteLoss, NeedsRoomOnTheServersThatHaveItsFilms) {
  holdings.directory.put({.id = TitleId{7}, .name = "Night Train"});
  const auto stock = std::make_shared<const Inventory>(Inventory{.films = {TitleId{7}}});
  holdings.directory.inventories = {{ServerId{0}, stock}, {ServerId{1}, stock}};
  statuses["server:1"]["load"]["for_guests"] = 0;
  statuses["server:4"]["load"]["for_guests"] = 100;
  EXPECT_EQ(whys()[0], "the servers that have its films lack room for 60 of its streams");
  holdings.directory.inventories[ServerId{4}] = stock;
  EXPECT_EQ(whys()[0], "");
}

// Each film fits alone, and only one way of dealing them fits both.
TEST_F(SiteLoss, CountsAHoldersRoomOnceForAllItsFilms) {
  const auto stock = [](absl::flat_hash_set<TitleId> films, Inventory::Numbers load = {}) {
    return std::make_shared<const Inventory>(Inventory{std::move(films), std::move(load)});
  };
  const TitleId one{7};
  const TitleId other{8};
  holdings.directory.inventories = {{ServerId{0}, stock({one, other}, {{one, 200}, {other, 100}})},
                                    {ServerId{1}, stock({one, other})},
                                    {ServerId{2}, stock({one})}};
  EXPECT_EQ(whys()[0], "");
  statuses["server:2"]["load"]["for_guests"] = 20;
  statuses["server:4"]["load"]["for_guests"] = 100;
  EXPECT_THAT(whys()[0], HasSubstr("lack room for 9 of"));
}

TEST_F(SiteLoss, NeedsMostVotersAndOneRecorderOfEachRecordingElsewhere) {
  holdings.recordings = {{.name = "Final", .recorders = {1}, .voters = {0, 3, 2}}};
  EXPECT_THAT(whys(), ElementsAre("too few servers could vote on \"Final\"",
                                  "no recorder elsewhere listens to \"Final\"", ""));
}

TEST_F(SiteLoss, IsNotPromisedIfTheCatalogCannotBeRead) {
  holdings.trouble = "no answer";
  EXPECT_THAT(whys(), testing::Each("no answer"));
}

}  // namespace
}  // namespace kvod::upkeep
