#include "client/box/box.h"

#include <gmock/gmock.h>

#include <set>

#include "base/core/error.h"
#include "base/core/random.h"
#include "client/box/attachment.h"
#include "client/box/playback.h"
#include "client/box/saver.h"
#include "protocol/auth/gate.h"
#include "protocol/wire/location.h"
#include "protocol/wire/session.pb.h"

namespace kvod::box {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Address kHome{0x0A000001, 1};
constexpr Address kOther{0x0A000002, 1};
constexpr Address kBox{0x0A000003, 1};
constexpr Address kBeacon{0xE1000001, 1};

struct Outbox : wire::Network {
  void send(Address to, ByteView datagram) override {
    sent.emplace_back(to, Bytes(datagram.begin(), datagram.end()));
  }
  void send(Address /*to*/, wire::Train /*train*/) override {}
  void join(Address group, Address /*source*/) override { groups.insert(group); }
  void leave(Address group) override { groups.erase(group); }

  std::vector<std::pair<Address, Bytes>> sent;
  std::set<Address> groups;
};

// Of so many nodes, from kHome on.
Hub hub_of(std::uint32_t count) {
  wire::Hub listed;
  for (std::uint32_t id = 0; id < count; ++id) {
    wire::AccessEntry& entry = *listed.add_nodes();
    entry.set_id(id);
    wire::put_location({kHome.ip + id, 1}, *entry.mutable_address());
  }
  Hub hub({kHome});
  hub.learn(listed, kHome);
  return hub;
}

// Plays the part of the second access node. Home never answers.
class BoxTest : public testing::Test, public Observer {
 protected:
  Options options() const {
    return {.token = auth::Token::issue(keys, {SubscriberId{1}, {}}).to_string(),
            .access_nodes = {kHome, kOther}};
  }

  wire::FromBox next_message(wire::FromBox::BodyCase body) {
    for (;; box->advance(now = std::max(now, box->deadline()))) {
      for (const auto& [to, bytes] : std::exchange(line.sent, {})) {
        const auto received = to == kOther ? gate.receive(now, kBox, bytes) : std::nullopt;
        deliver();
        wire::FromBox message;
        if (!received) continue;
        caller = received->caller;
        message.ParseFromArray(received->message.data(), std::ssize(received->message));
        if (message.body_case() == body) return message;
      }
    }
  }
  void answer(const wire::ToBox& message) {
    const std::string text = message.SerializeAsString();
    gate.send(caller, Bytes(text.begin(), text.end()));
    deliver();
  }
  void deliver() {
    for (const auto& [to, bytes] : std::exchange(node.sent, {})) box->receive(now, kOther, bytes);
  }

  void describe(FrameIndex frames) {
    wire::ToBox message;
    wire::Description& description = *message.mutable_description();
    description.set_title(next_message(wire::FromBox::kDescribe).describe().title());
    description.set_id(7);
    description.set_frames(frames);
    description.set_frames_per_block(12);
    description.set_rate_num(25);
    description.set_rate_den(1);
    wire::Location& beacon = *description.mutable_hub()->add_nodes()->mutable_beacon();
    beacon.set_ip(kBeacon.ip);
    beacon.set_port(kBeacon.port);
    answer(message);
  }

  void refused(Time /*now*/, std::string_view reason) override { refusals.emplace_back(reason); }
  void saved(Time /*now*/, std::uint64_t id) override { acknowledged.push_back(id); }

  auth::Keys keys = auth::Keys::from_seed(1);
  Outbox line;
  Outbox node;
  auth::Gate gate{keys, 1, node};
  auth::Caller caller;
  std::optional<Box> box{std::in_place, options(), line, *this};
  Time now{1s};
  std::vector<std::string> refusals;
  std::vector<std::uint64_t> acknowledged;
};

TEST_F(BoxTest, SaysWhatIsWrongWithItsInput) {
  EXPECT_THROW(Box({.token = "nonsense", .access_nodes = {kHome}}, line, *this), Error);
  EXPECT_THROW(Box({.token = options().token}, line, *this), Error);
  for (const int speed : {-33, -1, 0, 1, 33}) EXPECT_THROW(box->scan(now, speed), Error);
  box->open(now, std::string(5'000, 'x'), 0);
  EXPECT_THAT(refusals, ElementsAre("no such title"));
}

TEST_F(BoxTest, TurnsToAnotherNodeAndClampsItsFrame) {
  box->open(now, "film", 5'000);
  describe(100);
  EXPECT_EQ(next_message(wire::FromBox::kWant).want().next().frame(), 99);
  EXPECT_EQ(box->state(), State::kOpening);
}

TEST_F(BoxTest, RefusesAFilmWithNoFrames) {
  box->open(now, "film", 0);
  describe(0);
  EXPECT_THAT(refusals, ElementsAre("no such title"));
  EXPECT_TRUE(box->finished());
}

TEST_F(BoxTest, AResumeWaitsForTheStoreRatherThanGuess) {
  box->open(now, "film", std::nullopt);
  describe(100);
  wire::ToBox message;
  while (now < Time(12s)) {
    message.mutable_recalled()->set_session(
        next_message(wire::FromBox::kRecall).recall().session());
  }
  message.mutable_recalled()->set_frame(42);
  answer(message);
  EXPECT_EQ(next_message(wire::FromBox::kWant).want().next().frame(), 42);
}

// With no ticket, only the node that it was on knows a rebooted box.
TEST_F(BoxTest, ARefusedResumeAsksEveryNodeEvenIfOneIsDead) {
  Hub hub = hub_of(5);
  const std::vector<Node> nodes = hub.nodes();
  const Options all = options();
  for (std::uint64_t id = 1; id <= 50; ++id) {
    Uplink uplink(auth::Token::issue(keys, {}), 1, line);
    HarmReports harm_reports(hub, uplink);
    Playback session(now, {.id = id, .title = {.timeline = {.extent = {.end = 100}}}}, all, hub,
                     uplink, harm_reports, *this);
    wire::ToBox message;
    message.mutable_recalled()->set_session(id);
    session.receive(now, kHome, message);
    message.mutable_status()->set_session(id);
    message.mutable_status()->set_refusal("full");
    const Address dead = nodes[id % nodes.size()].address;
    std::set<Address> asked;
    for (refusals.clear(); refusals.empty(); now += 10ms) {
      line.sent.clear();
      session.advance(now);
      if (line.sent.empty()) continue;
      const Address to = line.sent.back().first;
      asked.insert(to);
      if (to != dead) session.receive(now, to, message);
    }
    EXPECT_EQ(asked.size(), nodes.size()) << "session " << id;
  }
}

TEST_F(BoxTest, KeepsCourtingUntilItsOwnNodeHasGrantedTheCommand) {
  Uplink uplink(auth::Token::issue(keys, {}), 1, line);
  const Hub hub = hub_of(2);
  Roaming roaming(now, hub, *hub.home(), 1, uplink, [] { return wire::Want(); });
  roaming.advance(now, {.starving = true});
  roaming.advance(now += 10ms, {.starving = false});
  wire::Status status;
  status.set_granted(1);
  EXPECT_TRUE(roaming.receive(now, kOther, status));
  EXPECT_EQ(roaming.current().node().address, kOther);
}

TEST_F(BoxTest, LooksPastFullNodesForOneWithRoom) {
  Uplink uplink(auth::Token::issue(keys, {}), 1, line);
  const Hub hub = hub_of(2);
  Roaming roaming(now, hub, *hub.home(), 1, uplink, [] { return wire::Want(); });
  wire::Status full;
  full.set_full(true);
  for (int round = 0; round < 8; ++round) {
    roaming.receive(now, kHome, full);
    roaming.advance(now += 100ms, {});
    EXPECT_FALSE(roaming.receive(now, kOther, full));
  }
  roaming.receive(now += 400ms, kHome, full);
  roaming.advance(now, {});
  wire::Status granted;
  granted.set_granted(1);
  EXPECT_TRUE(roaming.receive(now, kOther, granted));
  EXPECT_EQ(roaming.current().node().address, kOther);
}

TEST_F(BoxTest, InsistsOnABlockThatItsStreamHasPassedOver) {
  const Title title{.id = TitleId{7}, .timeline = {.extent = {.end = 1000}}};
  for (const bool passed_over : {false, true}) {
    ClientBuffer buffer(title.timeline, 4);
    Intake intake(title, buffer, true, Options().line_kbps);
    buffer.reserve({wire::Track::kPlay, 1}, {})->whole = passed_over;
    intake.expect({}, {{{wire::Track::kPlay, 0}, now + 1s}});
    intake.restart(now);
    EXPECT_EQ(intake.take_asks(now, {}, false).fetch.holes_size(), passed_over ? 1 : 0);
    int datagrams = 0;
    for (const Time due = now + 1s; now < due; now += 10ms) {
      const Intake::Asks asks = intake.take_asks(now, {}, false);
      datagrams += asks.fetch.holes().empty() ? 0 : asks.copies;
    }
    EXPECT_EQ(datagrams, passed_over ? 19 : 5);
  }
}

TEST_F(BoxTest, SeldomAsksALateNodeForABlockThatItHasNotPassedOver) {
  const Title title{.id = TitleId{7}, .timeline = {.extent = {.end = 1000}}};
  for (const bool passed_over : {false, true}) {
    ClientBuffer buffer(title.timeline, 4);
    Intake intake(title, buffer, true, Options().line_kbps);
    buffer.reserve({wire::Track::kPlay, 1}, {})->whole = passed_over;
    intake.expect({}, {{{wire::Track::kPlay, 0}, now + 1s}});
    intake.restart(now);
    EXPECT_EQ(intake.take_asks(now, {}, true).fetch.holes_size(), passed_over ? 1 : 0);
    if (passed_over) continue;
    int asks = 0;
    for (const Time until = now + 4s; now < until; now += 10ms) {
      asks += intake.take_asks(now, {}, true).fetch.holes_size();
    }
    EXPECT_EQ(asks, 2);
  }
}

TEST_F(BoxTest, DoesNotKeepProbingANodeThatIsOnlyLate) {
  Uplink uplink(auth::Token::issue(keys, {}), 1, line);
  Random jitter(1);
  Attachment attachment(now, {.address = kOther}, 0, uplink, jitter);
  wire::Beacon beacon;
  beacon.set_serving(true);
  int wants = 0;
  for (int ms = 1; ms <= 8'000; ++ms) {
    now += 1ms;
    if (ms % 400 == 0) attachment.receive(now, beacon);
    if (now < attachment.want_due()) continue;
    ++wants;
    attachment.send(now, {});
    attachment.receive(now, wire::Status());
  }
  EXPECT_LE(wants, 10);  // its keep-alives, and the first false alarm
}

TEST_F(BoxTest, CountsGarbageAndLeavesItsGroupsWhenDestroyed) {
  box->open(now, "film", 0);
  describe(100);
  Random random(1);
  for (int round = 0; round < 2'000; ++round) {
    Bytes datagram(2 + random.below(100));
    for (auto& byte : datagram) byte = static_cast<std::uint8_t>(random.next());
    datagram[0] = wire::kVersion;
    datagram[1] %= 6;
    box->receive(now, kOther, datagram);
  }
  EXPECT_GT(box->counters().malformed, 1'900);
  EXPECT_THAT(line.groups, ElementsAre(kBeacon));
  box.reset();
  EXPECT_THAT(line.groups, IsEmpty());
}

}  // namespace
}  // namespace kvod::box
