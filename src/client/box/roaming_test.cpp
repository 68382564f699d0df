// Which node serves a box, as nodes come, go, and serve badly.
#include "client/box/test_field.h"

namespace kvod::box::test {
namespace {

using testing::ElementsAre;

constexpr AccessId kFirst{0};

TEST_F(Field, ViewersPlayOnWhileEveryNodeIsReplaced) {
  Home& playing = watch(options());
  Home& paused = watch(options(1), 5000);
  run(3s);
  paused.box.pause(now);
  for (std::uint32_t old = 0; old < 3; ++old) {
    add_node();
    run(1s);
    nodes[old].logic->drain(now);
    run(5s);
    ASSERT_EQ(nodes[old].status().sessions, 0);
    remove_node(old);
  }
  paused.box.play(now);
  run(5s);
  EXPECT_TRUE(playing.unharmed());
  EXPECT_TRUE(paused.unharmed());
  for (const Node& node : nodes) EXPECT_EQ(node.status().boxes.guests, 0) << "their homes are gone";

  playing.box.close(now);
  playing.frames.clear();
  playing.box.open(now, "film", 0);
  run(300ms);
  EXPECT_TRUE(playing.unharmed()) << "it remembers the nodes between films";
  EXPECT_GE(playing.box.access_nodes().front(), nodes[3].address);
}

TEST_F(Field, ABoxKnowsOnlyItsOwnHub) {
  add_node("east");
  add_node("east");
  run(2s);
  Home& home = watch(options(3));
  run(3s);
  EXPECT_THAT(home.box.access_nodes(), ElementsAre(nodes[3].address, nodes[4].address));
  nodes[3].stopped = true;
  run(3s);
  nodes[4].stopped = true;
  run(3s);
  EXPECT_THAT(home.nodes, ElementsAre(AccessId{3}, AccessId{4}));
}

TEST_F(Field, ADeadNodesBoxesLandEvenly) {
  for (FrameIndex count = 0; count < 30; ++count) watch(options(), 1000 * count);
  run(4s);
  nodes[0].stopped = true;
  run(3s);
  EXPECT_EQ(nodes[1].status().boxes.guests, 15);
  EXPECT_EQ(nodes[2].status().boxes.guests, 15);
  for (const Home& home : homes) EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, BoxesLeaveADeadNodeAsSoonAsItsServersHaveGivenItUp) {
  for (FrameIndex count = 0; count < 10; ++count) watch(options(), 5000 * count);
  run(4s);
  nodes[0].stopped = true;
  run(400ms);
  for (const Home& home : homes) EXPECT_EQ(home.moves(), 1);
}

TEST_F(Field, ABoxThatHearsOnlyItsNodesPeersForAMomentStays) {
  Home& home = watch(options());
  run(4s);
  home.line_loss = [&](Address peer, ByteView) { return peer == nodes[0].address; };
  run(400ms);
  home.line_loss = {};
  run(2s);
  EXPECT_EQ(home.moves(), 0);
  EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, AGuestCostsItsNewNodeAChallengeAnAnswerAndAGrant) {
  const Home& home = watch(options());
  run(4s);
  int messages = 0;
  for (Node& node : nodes) {
    node.plant_loss = [&](Address, ByteView datagram) {
      messages += wire::kind_of(datagram) == wire::Kind::kSession ? 1 : 0;
      return false;
    };
  }
  nodes[0].stopped = true;
  run(800ms);
  EXPECT_EQ(home.moves(), 1);
  EXPECT_EQ(messages, 3);
  run(3s);
  EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, ABoxThatIsSentAwayTriesOnePeerAfterAnotherWithoutAPause) {
  for (int count = 0; count < 6; ++count) add_node();
  run(2s);
  Home& home = watch(options());
  run(3s);
  for (std::size_t id = 0; id < 8; ++id) nodes[id].logic->drain(now);
  run(150ms);
  EXPECT_THAT(home.nodes, ElementsAre(kFirst, AccessId{8}));
}

struct GreyFault {
  const char* name;
  std::function<Loss(const Time& now)> make;
};

class GreyNode : public Field, public testing::WithParamInterface<GreyFault> {};

TEST_P(GreyNode, ItsBoxesLeaveOnceAndComeBackOnlyWhenItIsWell) {
  Home& home = watch(options());
  run(5s);
  nodes[0].plant_loss = GetParam().make(now);
  run(2500ms);
  EXPECT_EQ(home.moves(), 1);
  run(60s);
  EXPECT_EQ(home.moves(), 1);
  nodes[0].plant_loss = {};
  run(20s);
  EXPECT_EQ(home.moves(), 2);
  EXPECT_EQ(home.nodes.back(), kFirst);
  EXPECT_TRUE(home.unharmed());
}

INSTANTIATE_TEST_SUITE_P(
    Fault, GreyNode,
    testing::Values(GreyFault{"LosesLargePackets", [](const Time&) { return Loss(loses_film); }},
                    GreyFault{"LosesMulticast",
                              [](const Time&) {
                                return [](Address to, ByteView) { return to.is_multicast(); };
                              }},
                    GreyFault{"Flaps",
                              [](const Time& now) {
                                return [&now](Address, ByteView) {
                                  return now.time_since_epoch() % 300ms < 200ms;
                                };
                              }},
                    GreyFault{"CarriesHalfAStream",
                              [](const Time& now) {
                                return [&now, next = now](Address, ByteView datagram) mutable {
                                  if (!is_film(datagram)) return false;
                                  if (now < next) return true;
                                  next = now + 200ms;
                                  return false;
                                };
                              }}),
    [](const auto& info) { return info.param.name; });

TEST_F(Field, ANewcomerWhoseNodeBeginsToFlapIsRescuedBeforeItsFirstBlockEnds) {
  Home& home = watch(options());
  std::optional<Time> since;
  nodes[0].plant_loss = [&](Address, ByteView datagram) {
    const auto header = wire::read_header(datagram);
    if (!since && header && header->block.index > 0) since = now;
    return since && (header || (now - *since) % 300ms < 200ms);
  };
  run(3s);
  EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, APausedBoxGoesHomeOnlyOnceFilmHasComeFromThere) {
  Home& home = watch(options());
  run(3s);
  nodes[0].plant_loss = loses_film;
  run(3s);
  home.box.pause(now);
  run(30s);
  EXPECT_EQ(home.moves(), 1);
  nodes[0].plant_loss = {};
  run(20s);
  EXPECT_EQ(home.moves(), 2);
}

TEST_F(Field, ABlockThatItsNodeNeverBringsComesFromAnotherInTime) {
  Home& home = watch(options());
  nodes[0].plant_loss = [](Address, ByteView datagram) {
    return is_film(datagram) && wire::read_header(datagram)->block.index == 20;
  };
  run(15s);
  EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, ABoxWhoseOwnLineFailsStaysWhereItIs) {
  for (const Loss& loss : {Loss(loses_film), Loss(loses_all)}) {
    Home& home = watch(options());
    run(3s);
    for (const Duration outage : {710ms, 1230ms, 2370ms, 3110ms}) {
      home.line_loss = loss;
      run(outage);
      home.line_loss = {};
      run(5s);
    }
    EXPECT_EQ(home.moves(), 0);
  }
}

TEST_F(Field, ABoxWhoseOwnLineFlapsStaysWhereItIs) {
  Home& home = watch(options());
  run(3s);
  home.line_loss = [&](Address, ByteView datagram) {
    return !is_film(datagram) && now.time_since_epoch() % 300ms < 200ms;
  };
  run(60s);
  EXPECT_EQ(home.moves(), 0);
}

TEST_F(Field, AHopelessLineIsRestedUntilItIsMended) {
  Home& home = watch(options());
  run(3s);
  home.line_loss = [loss = loses(0.75)](Address from, ByteView datagram) {
    return is_film(datagram) && loss(from, datagram);
  };
  run(30s);
  const std::uint64_t before = home.film_packets;
  run(120s);
  const double one_stream = 120 / kTimeline.block_length() * 5;
  EXPECT_LT(home.film_packets - before, one_stream / 2);
  EXPECT_GT(home.line_failures, 2);
  EXPECT_LE(home.moves(), 1);

  home.line_loss = {};
  run(30s);
  EXPECT_EQ(home.box.state(), State::kPlaying);
  std::uint64_t counted = 0;
  for (const Node& node : nodes) counted += node.status().boxes.harm.line_failures;
  EXPECT_EQ(counted, home.line_failures);
}

TEST_F(Field, PlayEndsALinesRest) {
  Home& home = watch(options());
  run(3s);
  home.line_loss = [loss = loses(0.75)](Address from, ByteView datagram) {
    return is_film(datagram) && loss(from, datagram);
  };
  for (const Time end = now + 120s; home.line_failures < 4; run(100ms)) ASSERT_LT(now, end);
  home.line_loss = {};
  run(4s);
  const std::size_t shown = home.frames.size();
  home.box.play(now);
  run(3s);
  EXPECT_GT(home.frames.size(), shown);
}

TEST_F(Field, ABoxThatHearsNoMulticastSaysSoAndStays) {
  Home& home = watch(options());
  home.line_loss = [](Address, ByteView datagram) {
    return wire::kind_of(datagram) == wire::Kind::kBeacon;
  };
  run(30s);
  EXPECT_EQ(nodes[0].status().boxes.without_multicast, 1);
  EXPECT_EQ(home.moves(), 0);

  nodes[0].stopped = true;
  run(3s);
  nodes[0].stopped = false;
  run(20s);
  EXPECT_EQ(home.moves(), 2) << "it finds its way home with no beacon";
  const Loss no_multicast = std::exchange(home.line_loss, {});
  run(2s);
  EXPECT_EQ(nodes[0].status().boxes.without_multicast, 0);

  home.line_loss = no_multicast;
  run(60s);
  EXPECT_EQ(home.moves(), 2);
  EXPECT_EQ(nodes[1].status().events["homecomings"] + nodes[2].status().events["homecomings"], 1)
      << "one trial shows that the fault is its own";
  EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, ABoxThatHearsNoMulticastStopsPollingOnceItIsHome) {
  Home& home = watch(options());
  int answers = 0;
  home.line_loss = [&](Address, ByteView datagram) {
    answers += wire::kind_of(datagram) == wire::Kind::kSession ? 1 : 0;
    return wire::kind_of(datagram) == wire::Kind::kBeacon;
  };
  const auto answers_in = [&](Duration time) {
    answers = 0;
    run(time);
    return answers;
  };
  run(5s);
  const int usual = answers_in(20s);
  nodes[0].stopped = true;
  run(3s);
  nodes[0].stopped = false;
  run(20s);
  ASSERT_EQ(home.moves(), 2);
  EXPECT_LE(answers_in(20s), 2 * usual);
}

TEST_F(Field, ABoxThatHearsNoMulticastDoesNotGoHomeToANodeThatFlaps) {
  for (FrameIndex count = 0; count < 6; ++count) {
    Home& home = watch(options(), 1000 * count);
    home.line_loss = [](Address, ByteView datagram) {
      return wire::kind_of(datagram) == wire::Kind::kBeacon;
    };
  }
  run(3s);
  nodes[0].plant_loss = loses_all;
  run(2s);
  nodes[0].plant_loss = [&](Address, ByteView) { return now.time_since_epoch() % 500ms < 250ms; };
  run(60s);
  for (const Home& home : homes) EXPECT_EQ(home.moves(), 1);
  nodes[0].plant_loss = {};
  run(20s);
  for (const Home& home : homes) EXPECT_EQ(home.moves(), 2);
}

TEST_F(Field, ABoxWhoseNodeFailsDoesNotTryFirstTheOneThatBroughtItNoFilm) {
  add_node();
  run(2s);
  for (FrameIndex count = 0; count < 12; ++count) watch(options(), 1000 * count);
  run(3s);
  nodes[0].plant_loss = loses_film;
  run(3s);
  nodes[1].stopped = true;
  run(3s);
  for (const Home& home : homes) EXPECT_EQ(std::ranges::count(home.nodes, kFirst), 1);
}

TEST_F(Field, ANodeThatBoxesKeepFleeingInvitesNobodyForLongerEachTime) {
  for (FrameIndex count = 0; count < 12; ++count) watch(options(), 1000 * count);
  run(3s);
  nodes[0].plant_loss = loses_film;
  run(3s);
  nodes[0].plant_loss = {};
  const Home& newcomer = watch(options(), 20'000);
  run(7s);
  EXPECT_EQ(nodes[0].status().sessions, 0);
  EXPECT_TRUE(newcomer.unharmed());
  run(25s);
  ASSERT_EQ(nodes[0].status().sessions, homes.size());

  nodes[0].plant_loss = loses_film;
  run(3s);
  nodes[0].plant_loss = {};
  run(15s);
  EXPECT_EQ(nodes[0].status().sessions, 0);
  run(100s);
  EXPECT_EQ(nodes[0].status().sessions, homes.size());
}

TEST_F(Field, StrayPacketsAndBeaconsChangeNothing) {
  Home& home = watch(options());
  run(3s);
  const std::uint64_t fetches = home.box.counters().fetches;
  wire::Beacon failing;  // of node 0, which says that it does not serve
  int answers_of_peer = 0;
  nodes[1].plant_loss = [&](Address to, ByteView) {
    answers_of_peer += to == home.address;
    return false;
  };
  for (BlockIndex block = 0; block < 200; ++block) {
    const Address stranger{0x0A090909, 1};
    const wire::BlockName name{access::test::kFilm, wire::Track::kPlay, 11 + block / 5};
    home.box.receive(now, stranger, media::seal({}, name, Bytes(5984))->datagram(0));
    home.box.receive(now, stranger, wire::framed(wire::Kind::kBeacon, failing));
    run(100ms);
  }
  EXPECT_EQ(answers_of_peer, 0) << "the box looked for another node";
  EXPECT_EQ(home.box.counters().strays, 200);
  EXPECT_EQ(home.box.counters().fetches, fetches);
  EXPECT_EQ(home.moves(), 0);
  EXPECT_TRUE(home.unharmed());
}

TEST_F(Field, ABoxThatGetsANewAddressPlaysOn) {
  Home& home = watch(options());
  run(3s);
  home.address.ip += 1000;
  run(10s);
  EXPECT_TRUE(home.unharmed());
  EXPECT_EQ(home.moves(), 0);
}

TEST_F(Field, StallsAndGapsAreCountedOnceWhicheverNodeHearsOfThem) {
  Home& home = watch(options());
  for (Node& node : nodes) {
    run(12s);
    home.line_loss = loses_film;
    run(6s);
    home.line_loss = {};
    run(4s);
    if (&node != &nodes.back()) node.logic->drain(now);
  }
  access::Harm total;
  for (const Node& node : nodes) {
    total.stalls += node.status().boxes.harm.stalls;
    total.gap_frames += node.status().boxes.harm.gap_frames;
  }
  EXPECT_GE(home.stalls, 3);
  EXPECT_GE(home.moves(), 1);
  EXPECT_EQ(total.stalls, home.stalls);
  EXPECT_EQ(total.gap_frames, home.lost_frames);
}

// Keeps some datagrams from a node.
class Deafness final : wire::Endpoint {
 public:
  Deafness(Node& node, Loss loss) : node_(*node.logic), loss_(std::move(loss)) {
    node.endpoint = this;
  }

 private:
  void receive(Time now, Address from, ByteView datagram) override {
    if (!loss_(from, datagram)) node_.receive(now, from, datagram);
  }
  void advance(Time now) override { node_.advance(now); }
  Time deadline() const override { return node_.deadline(); }

  wire::Endpoint& node_;
  Loss loss_;
};

// Of the two servers only one has the film.
class OneHolder : public Field {
 protected:
  OneHolder() {
    kvod::Title film = *directory.find(access::test::kFilm);
    film.copies = 1;
    directory.put(film);
    holder_ = directory.holders(film.id).at(0);
  }
  Loss from_holder() const {
    return [address = directory.servers.at(holder_)](Address from, ByteView) {
      return from == address;
    };
  }

  ServerId holder_;
};

TEST_F(OneHolder, ANodeThatIsCutFromItSendsOnAPausedViewerAndANewcomer) {
  Home& paused = watch(options());
  run(3s);
  paused.box.pause(now);
  Deafness deafness(nodes[0], from_holder());
  run(3s);
  paused.frames.clear();
  paused.box.jump(now, 20'000);
  const Home& newcomer = watch(options(), 40'000);
  run(1s);
  EXPECT_TRUE(paused.unharmed());
  EXPECT_TRUE(newcomer.unharmed());
  run(30s);
  EXPECT_EQ(paused.moves(), 1);
  EXPECT_EQ(newcomer.moves(), 0);
}

TEST_F(OneHolder, NewcomersFindTheOneNodeThatReachesIt) {
  Deafness first(nodes[0], from_holder());
  Deafness second(nodes[1], from_holder());
  run(2s);
  for (FrameIndex count = 0; count < 8; ++count) watch(options(), 1000 * count);
  run(1s);
  for (const Home& home : homes) EXPECT_TRUE(home.unharmed());
}

TEST_F(OneHolder, ANodeThatIsCutFromItRefusesPromptlyIfItsPeersAreDead) {
  Deafness deafness(nodes[0], from_holder());
  nodes[1].stopped = nodes[2].stopped = true;
  run(2s);
  const Home& newcomer = watch(options());
  run(5s);
  EXPECT_EQ(newcomer.refusal, Refusal::kNoRoom);
}

TEST_F(OneHolder, ANewcomerIsRefusedPromptlyWhileItIsDown) {
  servers[raw(holder_)].stopped = true;
  run(2s);
  const Home& newcomer = watch(options());
  run(5s);
  EXPECT_EQ(newcomer.refusal, Refusal::kNoRoom);
}

// The entry of the node that it has replaced is yet to lapse.
TEST_F(Field, ALoneNodeThatIsListedTwiceIsNoPeerOfItsOwn) {
  remove_node(1);
  remove_node(2);
  directory.access_nodes[AccessId{9}] = directory.access_nodes.at(AccessId{0});
  run(2s);
  const Home& home = watch(options());
  run(3s);
  nodes[0].stopped = true;
  run(2s);
  nodes[0].stopped = false;
  run(5s);
  EXPECT_EQ(home.box.state(), State::kPlaying);
}

// The node repeats its Status until the box confirms its groups, which is no answer.
using DeafNode = Field;
TEST_F(DeafNode, IsLeftSoonByABoxThatWasAboutToShare) {
  watch(options(0));
  run(3s);
  const Home& follower = watch(options(0));
  while (follower.frames.empty()) run(1ms);
  Deafness deafness(nodes[0], [](Address, ByteView datagram) {
    return wire::kind_of(datagram) == wire::Kind::kSession;
  });
  run(4s);
  const int moves_in_time = follower.moves();
  run(10s);
  ASSERT_EQ(follower.moves(), 1);
  EXPECT_EQ(moves_in_time, 1);
}

}  // namespace
}  // namespace kvod::box::test
