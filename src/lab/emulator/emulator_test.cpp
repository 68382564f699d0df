#include <gmock/gmock.h>

#include <deque>
#include <thread>

#include "base/io/test_support.h"
#include "lab/emulator/box_line.h"
#include "lab/emulator/node_link.h"

namespace kvod::emulator {
namespace {

using namespace io;
using namespace std::chrono_literals;
using Emulator = UdpTest;

struct Box : Listener {
  Box(Udp& udp, const line::Impairment& impairment, std::uint64_t seed = 1,
      std::optional<line::Queue> queue = {})
      : Listener(udp),
        line(udp.loop(), port, {impairment, Random(seed), std::move(queue)},
             {impairment, Random(~seed)}) {}

  BoxLine line;
};

struct Node : Listener {
  explicit Node(Udp& udp, const line::Impairment& plant = {})
      : Listener(udp),
        link(udp.loop(), port, {{lab::Role::kAccess, 1e9, {}, plant}, Random(1)}, {}) {}

  NodeLink link;
};

TEST_F(Emulator, ReceiveWorkersHearAGroupThroughALossyLineUntilItIsLeft) {
  Udp tuned(loop, {.receive_workers = 2});
  Listener sender(udp);
  Box lossy(tuned, {.loss = 0.5});
  Listener clean(tuned);
  tuned.expect_film_from({sender.port.address()});
  lossy.line.join(group(sender), sender.port.address());
  clean.port.join(group(sender), sender.port.address());
  const wire::BlockRef block = make_block(150'000);
  sender.port.send(group(sender), wire::Train{block});
  run_until([&] { return clean.heard.size() == block->count(); });
  EXPECT_NEAR(lossy.heard.size(), block->count() * 0.5, block->count() * 0.2);

  lossy.line.leave(group(sender));
  clean.port.leave(group(sender));
  clean.port.join(group(sender, 1), sender.port.address());
  sender.port.send(group(sender), wire::Train{block});
  sender.port.send(group(sender, 1), hello);
  run_until([&] { return clean.heard.back() == hello; });
  EXPECT_EQ(clean.heard.size(), block->count() + 1);
}

TEST_F(Emulator, EachBoxLosesItsOwnDatagramsOfOneTrain) {
  const line::Impairment impairment{.loss = 0.2, .delay_ms = 5};
  Listener sender(udp);
  std::deque<Box> boxes;
  for (std::uint64_t seed = 0; seed < 50; ++seed) {
    boxes.emplace_back(udp, impairment, seed);
    boxes.back().line.join(group(sender), sender.port.address());
  }
  const Time sent_at = Loop::now();
  sender.port.send(group(sender), wire::Train{make_block(40 * wire::kMaxPayload)});
  run_until(
      [&] { return std::ranges::none_of(boxes, [](auto& box) { return box.heard.empty(); }); });

  std::size_t heard = 0;
  for (const Listener& box : boxes) heard += box.heard.size();
  EXPECT_NEAR(heard, 1600, 80);
  EXPECT_NE(boxes[0].indexes(), boxes[1].indexes());
  EXPECT_GE(boxes[0].last_at, sent_at + 5ms);
  EXPECT_EQ(udp.counters().datagrams_received, 40);
}

TEST_F(Emulator, OneBoxTakesAllThatIsDueBeforeTheNextBoxBegins) {
  Listener sender(udp);
  std::deque<Box> boxes;
  std::vector<int> turns;
  for (int box = 0; box < 3; ++box) {
    boxes.emplace_back(udp, line::Impairment{.delay_ms = 100});
    boxes.back().line.join(group(sender), sender.port.address());
    boxes.back().on_receive = [&turns, box] { turns.push_back(box); };
  }
  for (int i = 0; i < 4; ++i) sender.port.send(group(sender), hello);
  run_until([&] { return udp.counters().datagrams_received == 4; });
  std::this_thread::sleep_for(100ms);
  run_until([&] { return turns.size() == 12; });
  EXPECT_EQ(std::unique(turns.begin(), turns.end()) - turns.begin(), 3);
}

TEST_F(Emulator, ABoxDoesNotHearWhatReachedItsHostBeforeItJoined) {
  Udp stamping(loop, {.stamp_arrivals = true});
  Listener sender(udp);
  Listener neighbor(stamping);
  Box box(stamping, {});
  neighbor.port.join(group(sender), sender.port.address());
  // Again and again, as the kernel turns stamping on a moment after it is asked to.
  run_until([&] {
    if (!neighbor.heard.empty() && box.heard.empty()) return true;
    box.line.leave(group(sender));
    box.heard.clear();
    neighbor.heard.clear();
    sender.port.send(group(sender), hello);
    std::this_thread::sleep_for(20ms);
    box.line.join(group(sender), sender.port.address());
    return false;
  });
}

TEST_F(Emulator, SharedLossStrikesEveryReceiverAlikeAndIsStillMetered) {
  Node sender(udp, {.shared_loss = 0.5});
  Listener first(udp);
  Listener second(udp);
  first.port.join(group(sender), sender.port.address());
  second.port.join(group(sender), sender.port.address());
  const wire::Train train{make_block(40 * wire::kMaxPayload), wire::Purpose::kInteraction};
  sender.link.send(group(sender), train);
  double metered = 0;
  run_until([&] {
    for (const Usage& usage : sender.link.take_usage()) {
      metered += usage.payload_bytes[raw(train.purpose)];
    }
    return metered > 0 && !first.heard.empty() && first.heard.size() == second.heard.size();
  });

  EXPECT_NEAR(metered, train.payload_bytes(), 0.01);
  EXPECT_NEAR(first.heard.size(), 20, 10);
  EXPECT_EQ(first.indexes(), second.indexes());
}

// The two are read together, but a queue of one packet has room for both if they came apart.
TEST_F(Emulator, AQueueGoesByWhenADatagramArrivedAndNotByWhenItWasRead) {
  Udp stamping(loop, {.stamp_arrivals = true});
  Box box(stamping, {}, 1, line::Queue(wire::kMaxDatagram / 0.01, 0));
  const Bytes full(wire::kMaxDatagram);
  // Again and again, as the kernel turns stamping on a moment after it is asked to.
  run_until([&] {
    if (box.heard.size() >= 2) return true;
    box.heard.clear();
    for (int sent = 0; sent < 2; ++sent) {
      box.port.send(box.port.address(), full);
      std::this_thread::sleep_for(20ms);
    }
    return false;
  });
}

TEST_F(Emulator, AGroupThatWasLeftStillFillsTheQueueButIsNotHeard) {
  Listener sender(udp);
  Box box(udp, {.leave_ms = 10'000}, 1, line::Queue::of_box(750'000, 64));
  box.line.join(group(sender), sender.port.address());
  box.line.leave(group(sender));
  std::uint64_t overruns = 0;
  run_until([&] {
    sender.port.send(group(sender), wire::Train{make_block(100 * wire::kMaxPayload)});
    overruns += box.line.inbound().take_overruns();
    return overruns > 0;
  });
  EXPECT_TRUE(box.heard.empty());
}

TEST_F(Emulator, ADeafNodeHearsNothingAndADestroyedPortGetsNothingLate) {
  Listener sender(udp);
  auto gone = std::make_unique<Box>(udp, line::Impairment{.delay_ms = 10});
  sender.port.send(gone->port.address(), hello);
  run_until([&] { return udp.counters().datagrams_received == 1; });
  gone.reset();

  Node node(udp);
  node.link.be_deaf_to({sender.port.address().ip});
  sender.port.send(node.port.address(), hello);
  run_until([&] { return udp.counters().datagrams_received == 2; });
  node.link.be_deaf_to({});
  Box box(udp, {.delay_ms = 20});
  const Time sent_at = Loop::now();
  box.line.send(node.port.address(), hello);
  run_until([&] { return udp.counters().datagrams_received == 3; });
  EXPECT_EQ(node.heard.size(), 1);
  EXPECT_GE(node.last_at, sent_at + 20ms);
}

}  // namespace
}  // namespace kvod::emulator
