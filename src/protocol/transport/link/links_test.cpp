#include "protocol/transport/link/links.h"

#include <gtest/gtest.h>

#include <deque>

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// Servers and access nodes with nothing to say to each other, a millisecond apart.
class Mesh {
 public:
  struct Node final : wire::Network, Links::Listener {
    Node(Mesh& mesh, Links::PeerId id)
        : mesh(mesh),
          address{static_cast<std::uint32_t>(mesh.nodes.size()), 1},
          links(id, mesh.keys_, 1 + address.ip, *this, *this, counters) {}

    void send(Address to, ByteView datagram) override {
      ++sent;
      mesh.flying_.push_back({address, to, Bytes(datagram.begin(), datagram.end())});
    }
    void send(Address /*to*/, wire::Train /*train*/) override {}
    void join(Address /*group*/, Address /*source*/) override {}
    void leave(Address /*group*/) override {}
    Time arrival(Time now) const override { return now - unread; }
    void link_up(Time /*now*/, Links::PeerId /*peer*/) override {}
    void link_down(Time /*now*/, Links::PeerId /*peer*/) override { ++mesh.downs; }
    void message(Time /*now*/, Links::PeerId /*peer*/,
                 const wire::link::Message& /*message*/) override {}

    Mesh& mesh;
    Address address;
    Counters counters;
    Links links;
    int side = 0;       // of a partition
    Duration unread{};  // for how long each frame seems to have lain
    std::size_t sent = 0;
    std::size_t heard = 0;
  };

  Mesh(std::uint32_t servers, std::uint32_t access_nodes) : servers_(servers) {
    for (std::uint32_t id = 0; id < servers; ++id) {
      directory_.servers[ServerId{id}] = nodes.emplace_back(*this, id).address;
    }
    for (std::uint32_t id = 0; id < access_nodes; ++id) {
      directory_.access_nodes[AccessId{id}].address = nodes.emplace_back(*this, id).address;
      for (const auto& [server, address] : directory_.servers) {
        nodes.back().links.call(now, raw(server), address);
      }
    }
    run(500ms);
  }

  Node& server(std::size_t id) { return nodes[id]; }
  Node& access(std::size_t id) { return nodes[servers_ + id]; }

  void run(Duration length) {
    for (const Time until = now + length; now < until;) {
      now += 1ms;
      for (const auto& [from, to, bytes] : std::exchange(flying_, {})) {
        if (nodes[from.ip].side != nodes[to.ip].side || random_.chance(loss)) continue;
        ++nodes[to.ip].heard;
        nodes[to.ip].links.receive(now, from, bytes);
      }
      for (Node& node : nodes) {
        if (now.time_since_epoch() % 50ms == 0ms) node.links.review(now, directory_);
        node.links.advance(now);
      }
    }
  }

  // The most datagrams a second that any node sends or hears.
  double busiest(Duration over) {
    for (Node& node : nodes) node.sent = node.heard = 0;
    run(over);
    std::size_t most = 0;
    for (const Node& node : nodes) most = std::max({most, node.sent, node.heard});
    return static_cast<double>(most) / to_seconds(over);
  }

  Time now{1s};
  double loss = 0;
  int downs = 0;
  std::deque<Node> nodes;

 private:
  struct Datagram {
    Address from;
    Address to;
    Bytes bytes;
  };

  std::uint32_t servers_;
  auth::Keys keys_ = auth::Keys::from_seed(1);
  Directory directory_;
  Random random_{1};
  std::vector<Datagram> flying_;
};

constexpr Duration kNoticed = Link::kTimeout + 10ms;

TEST(Links, HeartbeatsDoNotGrowWithTheCluster) {
  for (const auto& [servers, access_nodes] : {std::pair(40, 16), std::pair(160, 64)}) {
    Mesh mesh(servers, access_nodes);
    const double busiest = mesh.busiest(4s);
    RecordProperty(std::to_string(servers), static_cast<int>(busiest));
    EXPECT_LT(busiest, 350);
    EXPECT_EQ(mesh.access(0).links.count_up(), servers);
    EXPECT_EQ(mesh.downs, 0);
  }
}

TEST(Links, EveryPeerGivesUpAFailedNodeAsSoonAsIfNoLinkRested) {
  Mesh mesh(100, 40);
  mesh.server(7).side = 1;
  mesh.run(kNoticed);
  EXPECT_EQ(mesh.downs, 2 * 40);
  EXPECT_EQ(mesh.server(7).links.count_up(), 0);

  mesh.access(3).side = 2;
  mesh.run(kNoticed);
  EXPECT_EQ(mesh.downs, 2 * (40 + 99));

  mesh.server(7).side = mesh.access(3).side = 0;
  mesh.run(100ms);
  EXPECT_EQ(mesh.access(3).links.count_up(), 100);
}

TEST(Links, ARackThatIsCutOffIsGivenUpAsSoonAndLearnsOfItWithinARest) {
  Mesh mesh(100, 40);
  for (std::size_t id = 0; id < 10; ++id) mesh.server(id).side = 1;
  for (std::size_t id = 0; id < 4; ++id) mesh.access(id).side = 1;
  mesh.run(kNoticed);
  for (std::size_t id = 10; id < 100; ++id) EXPECT_EQ(mesh.server(id).links.count_up(), 36);
  for (std::size_t id = 4; id < 40; ++id) EXPECT_EQ(mesh.access(id).links.count_up(), 90);
  mesh.run(1250ms);
  EXPECT_EQ(mesh.downs, 2 * (10 * 36 + 4 * 90));
}

TEST(Links, ALinkAtRestGoesDownInTimeOnceItIsNeeded) {
  Mesh mesh(100, 1);
  mesh.server(50).side = 1;  // no other node can tell of it
  mesh.access(0).links.ask(mesh.now, 50, std::vector<wire::link::Ask>(1));
  mesh.run(Link::kTimeout);
  EXPECT_FALSE(mesh.access(0).links.is_up(50));
}

TEST(Links, ALateNodeThatDiesAmongPunctualOnesIsGivenUpWithinASecond) {
  Mesh mesh(40, 16);
  mesh.server(7).unread = 500ms;
  mesh.run(1s);
  mesh.server(7).side = 1;
  mesh.run(600ms);
  EXPECT_EQ(mesh.downs, 0);
  mesh.run(410ms);
  for (std::size_t id = 0; id < 16; ++id) EXPECT_FALSE(mesh.access(id).links.is_up(7)) << id;
}

TEST(Links, ALateNodeGivesUpItsOnlySilentPeerWithinASecond) {
  Mesh mesh(4, 2);
  mesh.access(0).unread = 500ms;
  mesh.run(1s);
  mesh.server(3).side = 1;
  mesh.run(1010ms);
  EXPECT_EQ(mesh.access(0).links.count_up(), 3);
}

TEST(Links, WhileAllAreLateEachMayBeSilentForSeconds) {
  Mesh mesh(4, 2);
  for (Mesh::Node& node : mesh.nodes) node.unread = 500ms;
  mesh.run(1s);
  mesh.server(3).side = 1;
  mesh.run(2800ms);
  EXPECT_EQ(mesh.downs, 0);
  mesh.run(210ms);
  EXPECT_EQ(mesh.downs, 4);
}

TEST(Links, LossTakesNoLinkDown) {
  Mesh mesh(40, 16);
  mesh.loss = 0.1;
  EXPECT_LT(mesh.busiest(20s), 800);
  EXPECT_EQ(mesh.downs, 0);
}

}  // namespace
}  // namespace kvod::transport
