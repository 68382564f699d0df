// Access nodes whose links are narrow on the way in, which a scenario cannot say.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "lab/simulate/faults.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

constexpr std::string_view kLoneNode = R"(
duration_s = 40
measure_from_s = 30
cluster = { servers = 3, access_nodes = 1, server_streams = 150, access_streams = 150, synch_buffer_s = 600, box_buffer_s = 8 }
catalog = { titles = 2000, bitrate_kbps = 60 }
audience = [{ viewers = 120, arrive_s = [0, 30], titles = { zipf = 0 }, start = "spread", controls_per_hour = 0 }]
)";

// An access node whose link brings it no more than so many streams, behind a queue.
class NarrowIntake final : public wire::Endpoint {
 public:
  NarrowIntake(Host& host, double bytes_per_s, Duration queue = std::chrono::milliseconds(100))
      : node_(host.endpoint()), bytes_per_s_(bytes_per_s), queue_(queue) {
    host.start(*this);
  }

  void receive(Time now, Address from, ByteView datagram) override {
    const Time through = std::max(free_at_, now) + to_duration(datagram.size() / bytes_per_s_);
    if (wire::kind_of(datagram) == wire::Kind::kMedia) {
      if (through > now + queue_) return;
      free_at_ = through;
    }
    node_.receive(now, from, datagram);
  }
  void advance(Time now) override { node_.advance(now); }
  Time deadline() const override { return node_.deadline(); }

 private:
  wire::Endpoint& node_;
  double bytes_per_s_;
  Duration queue_;
  Time free_at_{};
};

TEST(Intake, ANodeAdmitsNoMoreThanItsLinkBringsIn) {
  const auto gaps_behind = [](double streams) {
    const Scratch scratch;
    std::optional<NarrowIntake> intake;
    const Scenario scenario = parse_scenario(std::string(kLoneNode), {});
    return simulate(
               scenario, scratch.path(), {},
               [&](Nodes& nodes) { intake.emplace(nodes.access[0]->host(), streams * 60'000 / 8); })
        .tally.gap_frames;
  };
  ASSERT_EQ(gaps_behind(400), 0);
  EXPECT_EQ(gaps_behind(80), 0);
}

class IntakeAsWideAsTheBudget : public testing::TestWithParam<int> {};

TEST_P(IntakeAsWideAsTheBudget, CarriesAFullPairsSurvivor) {
  constexpr std::string_view kFullPair = R"(
duration_s = 32
measure_from_s = 18
cluster = { servers = 4, access_nodes = 2, server_streams = 400, access_streams = 175, box_buffer_s = 8 }
catalog = { titles = 3000, bitrate_kbps = 1500 }
network = { core = { loss = 0 }, plant = { loss = 0 } }
audience = [{ viewers = 170, arrive_s = [0, 17], titles = { zipf = 0 }, start = "spread", controls_per_hour = 0 }]
fault = [{ at_s = 22, kind = "kill", target = "access:0" }]
)";
  const Scratch scratch;
  std::optional<NarrowIntake> intake;
  const Report report =
      simulate(parse_scenario(std::string(kFullPair), {"seed=" + std::to_string(GetParam())}),
               scratch.path(), {}, [&](Nodes& nodes) {
                 intake.emplace(nodes.access[1]->host(), 180 * bytes_per_s(1500),
                                std::chrono::milliseconds(5));
               });
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  EXPECT_EQ(report.tally.stall_ms.count, 0);
  EXPECT_GE(report.mean(report.tally.viewers), 140);
}

INSTANTIATE_TEST_SUITE_P(Seed, IntakeAsWideAsTheBudget, testing::Range(1, 7));

// As `tbf` before a hub: all that servers send its nodes waits in one queue, messages too.
struct Fibre {
  Duration queue{};
  double bytes_per_s = 1e12;
  Time free_at{};
};

class QueuedIntake final : public wire::Endpoint {
 public:
  QueuedIntake(Host& host, const World& world, Fibre& fibre)
      : node_(host.endpoint()), world_(world), fibre_(fibre) {
    host.start(*this);
  }

  void receive(Time now, Address from, ByteView datagram) override {
    if (wire::kind_of(datagram) == wire::Kind::kSession) return node_.receive(now, from, datagram);
    const Time true_time = world_.scheduler.now();
    const Duration wait = std::max(fibre_.free_at - true_time, Duration()) +
                          to_duration(static_cast<double>(datagram.size()) / fibre_.bytes_per_s);
    if (wait > fibre_.queue) return;
    fibre_.free_at = true_time + wait;
    waiting_.push_back({now + wait, from, Bytes(datagram.begin(), datagram.end())});
  }
  void advance(Time now) override {
    for (; !waiting_.empty() && waiting_.front().through <= now; waiting_.pop_front()) {
      node_.receive(now, waiting_.front().from, waiting_.front().datagram);
    }
    if (node_.deadline() <= now) node_.advance(now);
  }
  Time deadline() const override {
    return std::min(node_.deadline(), waiting_.empty() ? kNever : waiting_.front().through);
  }
  access::AccessNode& node() { return dynamic_cast<access::AccessNode&>(node_); }

 private:
  struct Waiting {
    Time through;
    Address from;
    Bytes datagram;
  };

  wire::Endpoint& node_;
  const World& world_;
  Fibre& fibre_;
  std::deque<Waiting> waiting_;
};

class IntakeThatQueues : public testing::TestWithParam<int> {
 protected:
  static constexpr int kKbps = 600;

  // The hub's link brings in `streams` from that second on.
  void play(double streams, Seconds from, std::vector<std::string> settings) {
    settings.insert(settings.begin(), {fmt::format("seed={}", GetParam()),
                                       fmt::format("catalog.bitrate_kbps={}", kKbps),
                                       "cluster.server_streams=1000", "measure_from_s=0"});
    const Scratch scratch;
    std::deque<QueuedIntake> intakes;
    fibre.bytes_per_s = Fibre().bytes_per_s;
    fibre.free_at = {};
    after.clear();
    Nodes* all = nullptr;
    const auto each_second = [&](Seconds now, const Progress& progress) {
      if (now >= from) fibre.bytes_per_s = streams * bytes_per_s(kKbps);
      after.push_back(progress);
      note(intakes[0].node().status(all->access[0]->host().now()).troubles);
      for (const auto& server : all->servers) {
        note(dynamic_cast<server::Server&>(server->host().endpoint()).troubles());
      }
    };
    simulate(parse_scenario(std::string(kLoneNode), settings), scratch.path(), each_second,
             [&](Nodes& nodes) {
               all = &nodes;
               for (const auto& node : nodes.access) {
                 intakes.emplace_back(node->host(), node->world(), fibre);
               }
             });
  }

  Fibre fibre{std::chrono::milliseconds(80)};
  std::vector<Progress> after;     // each second
  std::set<std::string> troubles;  // the kinds that any node ever had

 private:
  void note(const Troubles& found) {
    for (const Trouble& trouble : found) troubles.insert(std::string(trouble.kind));
  }
};

TEST_P(IntakeThatQueues, IsFoundByItsNodeBeforeFilmIsLostAndNoServerIsBlamed) {
  play(80, 0, {});
  EXPECT_THAT(troubles, testing::ElementsAre("intake_narrow", "viewers_refused"));
  EXPECT_EQ(after.back().gap_frames, 0);
  EXPECT_EQ(after.back().stalls, 0);
  EXPECT_GE(after.back().watching, 55);
}

TEST_P(IntakeThatQueues, IsFoundIfItNarrowsUnderASteadyLoad) {
  play(80, 32, {"duration_s=45"});
  EXPECT_THAT(troubles, testing::Contains("intake_narrow"));
  EXPECT_THAT(troubles, testing::Not(testing::Contains("link_narrow")));
}

TEST_P(IntakeThatQueues, ExpectedToFailLeavesNoLastingGapsIfItNarrowsUnderASteadyLoad) {
  play(80, 32, {"duration_s=45"});
  const auto late_gaps = after.back().gap_frames - after.end()[-3].gap_frames;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_gaps, 0), "late_gaps");
}

// Those whose pictures do not fit have been interrupted by the last ten seconds.
TEST_P(IntakeThatQueues, KeepsThePicturesThatFitIfItNarrowsUnderASteadyLoad) {
  for (const auto& [nodes, streams, queue_ms] :
       {std::tuple{1, 80, 80}, {2, 60, 25}, {4, 60, 200}}) {
    SCOPED_TRACE(nodes);
    fibre.queue = std::chrono::milliseconds(queue_ms);
    play(streams, 17,
         {"duration_s=42", "audience.0.arrive_s=[0, 12]", "cluster.access_streams=200",
          "catalog.length_s=[6000, 7200]", fmt::format("cluster.access_nodes={}", nodes)});
    const Progress& before = after.end()[-11];
    const auto frames = after.back().frames - before.frames;
    EXPECT_GE(frames / (10 * 25), 0.7 * streams - 2 * nodes) << "as is promised";
    EXPECT_LT(after.back().gap_frames - before.gap_frames, frames / 20);
  }
  EXPECT_THAT(troubles, testing::ElementsAre("intake_narrow"));
}

INSTANTIATE_TEST_SUITE_P(Seed, IntakeThatQueues, testing::Range(1, 5));

}  // namespace
}  // namespace kvod::lab::simulate
