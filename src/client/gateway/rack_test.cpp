#include "client/gateway/rack.h"

#include <gtest/gtest.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <deque>
#include <thread>

#include "client/gateway/tuner.h"

namespace kvod::gateway {
namespace {

struct Player final : settop::Screen {
  void tune(const Title& /*title*/) override {}
  void show(const box::FrameRun& /*run*/) override {}
  void tell(const settop::Notice& notice) override { told = notice; }

  settop::Notice told;
};

TEST(Rack, RefusesANewcomerUnderPressureOrShortOfMemory) {
  boost::asio::io_context strand;
  const auto keep_waiting = boost::asio::make_work_guard(strand);
  const cluster::Cluster cluster;
  Incidents incidents;
  Rack rack(cluster, 1, incidents);
  for (const auto& [pressure, short_of_memory] : {std::pair{0.9, false}, {0.1, true}}) {
    rack.note_strain(pressure, short_of_memory);
    const auto player = std::make_shared<Player>();
    Tuner tuner(rack);
    tuner.plug({}, player, strand.get_executor());
    tuner.open({"film", 0});
    strand.run_one();
    EXPECT_EQ(player->told.refusal, box::Refusal::kNoRoom);
    EXPECT_EQ(player->told.text, "the gateway is full");
  }
  EXPECT_EQ(incidents.totals()["refused"], 2);
}

TEST(Rack, HasABoxForAViewerWithAGrantAndForAListThoughItIsFull) {
  boost::asio::io_context strand;
  const boost::asio::ip::udp::socket node(strand, {boost::asio::ip::address_v4::loopback(), 0});
  cluster::Cluster cluster;
  cluster.nodes.push_back(
      {.name = {cluster::Role::kAccess, 0}, .address = {0x7F000001, node.local_endpoint().port()}});
  Incidents incidents;
  Rack rack(cluster, 1, incidents);
  rack.note_strain(0.9, true);
  const auto player = std::make_shared<Player>();
  Tuner viewer(rack);
  Tuner lister(rack);
  for (Tuner* tuner : {&viewer, &lister}) tuner->plug({}, player, strand.get_executor());
  viewer.open({box::Reopening{TitleId{1}, "grant"}, 0});
  lister.list_unfinished();
  while (rack.load().boxes < 2 && incidents.totals()["refused"] == 0) std::this_thread::yield();
  EXPECT_EQ(incidents.totals()["refused"], 0);
}

TEST(Rack, LetsACrowdInSlowlyEnoughToFeelItsPressure) {
  boost::asio::io_context strand;
  const auto keep_waiting = boost::asio::make_work_guard(strand);
  io::Loop loop;
  io::Udp udp(loop, {});
  const io::Port silent(udp, {0x7F000001, 0});
  cluster::Cluster cluster;
  cluster.nodes.push_back({.name = {cluster::Role::kAccess, 0}, .address = silent.address()});
  Incidents incidents;
  Rack rack(cluster, 1, incidents);
  const auto player = std::make_shared<Player>();
  std::deque<Tuner> crowd;
  for (std::uint64_t number = 0; number < 500; ++number) {
    const settop::SetTop::Options options{.token = {.claim = {SubscriberId{number}}}};
    crowd.emplace_back(rack).plug(options, player, strand.get_executor());
    crowd.back().open({"film", 0});
  }
  while (rack.load().boxes < 30) std::this_thread::yield();
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  rack.note_strain(0.9, false);
  strand.run_one();
  EXPECT_EQ(player->told.text, "the gateway is full");
}

TEST(Rack, ANewBoxAsksTheAccessNodesOfTheDirectory) {
  boost::asio::io_context strand;
  boost::asio::ip::udp::socket node(strand, {boost::asio::ip::address_v4::loopback(), 0});
  const cluster::Cluster cluster;
  Incidents incidents;
  Rack rack(cluster, 1, incidents);
  Directory directory;
  directory.access_nodes[AccessId{7}] = {{0x7F000001, node.local_endpoint().port()}};
  rack.note_access_nodes(directory);
  bool asked = false;
  node.async_wait(node.wait_read, [&](auto /*failure*/) { asked = true; });
  Tuner tuner(rack);
  tuner.plug({}, std::make_shared<Player>(), strand.get_executor());
  tuner.open({"film", 0});
  strand.run_one_for(std::chrono::seconds(10));
  EXPECT_TRUE(asked);
}

TEST(Rack, ANewBoxAlsoAsksANodeOfTheClusterFileWhoseEntryHasLapsed) {
  boost::asio::io_context strand;
  const boost::asio::ip::udp::endpoint any_port(boost::asio::ip::address_v4::loopback(), 0);
  const boost::asio::ip::udp::socket listed(strand, any_port);
  boost::asio::ip::udp::socket lapsed(strand, any_port);
  cluster::Cluster cluster;
  cluster.nodes.push_back({.name = {cluster::Role::kAccess, 0},
                           .address = {0x7F000001, lapsed.local_endpoint().port()}});
  Incidents incidents;
  Rack rack(cluster, 1, incidents);
  Directory directory;
  directory.access_nodes[AccessId{1}] = {{0x7F000001, listed.local_endpoint().port()}};
  rack.note_access_nodes(directory);
  bool asked = false;
  lapsed.async_wait(lapsed.wait_read, [&](auto /*failure*/) { asked = true; });
  Tuner tuner(rack);
  tuner.plug({}, std::make_shared<Player>(), strand.get_executor());
  tuner.open({"film", 0});
  strand.run_for(std::chrono::seconds(10));
  EXPECT_TRUE(asked);
}

// A node that never answers, so that boxes stay in their openings.
class SilentNode : public testing::Test {
 protected:
  SilentNode() {
    cluster.nodes.push_back({.name = {cluster::Role::kAccess, 0},
                             .address = {0x7F000001, node.local_endpoint().port()}});
  }

  void open(Tuner& tuner, const std::shared_ptr<Player>& player, std::uint64_t subscriber) {
    tuner.plug({.token = {{SubscriberId{subscriber}}}}, player, strand.get_executor());
    tuner.open({"film", 0});
  }

  boost::asio::io_context strand;
  boost::asio::ip::udp::socket node{strand, {boost::asio::ip::address_v4::loopback(), 0}};
  cluster::Cluster cluster;
  Incidents incidents;
};

TEST_F(SilentNode, AnExceptionOnEitherSideOfAViewingEndsOnlyThatOne) {
  const auto keep_waiting = boost::asio::make_work_guard(strand);
  Rack rack(cluster, 1, incidents);
  const auto bystander = std::make_shared<Player>();
  Tuner sound(rack);
  open(sound, bystander, 1);
  for (const bool is_in_the_box : {true, false}) {
    const auto victim = std::make_shared<Player>();
    Tuner faulty(rack);
    open(faulty, victim, 2);
    if (is_in_the_box) {
      faulty.run([](Time, settop::SetTop&) { throw std::logic_error("a bug"); });
    } else {
      faulty.attempt([] { throw std::logic_error("a bug"); });
    }
    while (victim->told.kind != settop::Notice::Kind::kClosed) strand.run_one();
    while (rack.load().boxes != 1) std::this_thread::yield();
  }
  EXPECT_EQ(incidents.totals()["failed"], 2);
  sound.call(box::CloseReason::kQuit);
  while (bystander->told.kind != settop::Notice::Kind::kClosed) strand.run_one();
  EXPECT_EQ(bystander->told.close_reason, box::CloseReason::kQuit);
}

TEST(Fuse, GivesABoxThatHasThrownNothingMore) {
  struct Faulty final : wire::Endpoint {
    void receive(Time /*now*/, Address /*from*/, ByteView /*datagram*/) override {
      throw std::logic_error("a bug");
    }
    void advance(Time /*now*/) override { ADD_FAILURE(); }
    Time deadline() const override { return {}; }
  } box;
  int alarms = 0;
  settop::Fuse fuse(box, [&](const std::exception&) { ++alarms; });
  EXPECT_EQ(fuse.deadline(), Time{});
  fuse.receive({}, {}, {});
  fuse.receive({}, {}, {});
  fuse.advance({});
  EXPECT_EQ(alarms, 1);
  EXPECT_EQ(fuse.deadline(), kNever);
}

}  // namespace
}  // namespace kvod::gateway
