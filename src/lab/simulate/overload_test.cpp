// An access node whose work takes time, as the simulator's otherwise does not.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <list>
#include <ranges>

#include "lab/simulate/faults.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

using namespace std::chrono_literals;

constexpr int kAdmitted = 200;
constexpr int kLatecomers = 10;
constexpr std::string_view kNeighborhood = R"(
name = "neighborhood"
seed = 5
duration_s = 50
measure_from_s = 40
cluster = { servers = 2, access_nodes = 1, server_streams = 400, access_streams = 400, synch_buffer_s = 2000, box_buffer_s = 4 }
catalog = { titles = 200, length_s = 3000, bitrate_kbps = 60 }

[[audience]]
name = "admitted"
viewers = 200
arrive_s = [0, 19]
titles = { ranks = [1, 200], zipf = 0.5 }
start = "spread"
replace = true
controls_per_hour = 30
controls = [{ weight = 1, kind = "jump" }]

[[audience]]
name = "latecomers"
viewers = 10
arrive_s = [23, 24]
titles = { ranks = [1, 200], zipf = 0.5 }
start = "spread"
replace = false
controls_per_hour = 0
controls = []
)";

// The budgets would take twice the audience, and the processors can take half of it.
constexpr std::string_view kHub = R"(
name = "hub"
seed = 5
duration_s = 60
fault = [{ at_s = 35, for_s = 3, kind = "pause", target = "access:0" }]
cluster = { servers = 3, access_nodes = 5, server_streams = 2000, access_streams = 600, synch_buffer_s = 2000, box_buffer_s = 4 }
catalog = { titles = 200, length_s = 3000, bitrate_kbps = 60 }

[[audience]]
name = "evening"
viewers = 1000
arrive_s = [0, 30]
titles = { ranks = [1, 200], zipf = 0.5 }
start = { at_s = 1000 }

[[event]]
at_s = 30
over_s = 15
audience = "evening"
viewers = 1000
control = { kind = "skip", by_s = [-600, -60] }
)";

// Works in turns, as a daemon's loop does: all the film and link messages that wait, some of the
// boxes' messages, whose backlog it skips, and the timers. Costs and queues are those of a real
// node, for a twentieth of its viewers, so normal play keeps it about two thirds busy.
class Processor final : public wire::Endpoint {
 public:
  // Of its speed, what it has at so many seconds into the run.
  using Share = std::function<double(Seconds)>;

  Processor(Host& host, Share share)
      : node_(dynamic_cast<access::AccessNode&>(host.endpoint())),
        share_(std::move(share)),
        began_(host.now()) {
    host.start(*this);
  }

  void receive(Time /*now*/, Address from, ByteView datagram) override {
    const bool from_box = wire::kind_of(datagram) == wire::Kind::kSession;
    auto& queue = from_box ? from_boxes_ : from_servers_;
    if (queue.size() < (from_box ? kBoxesRoom : kServersRoom)) {
      queue.emplace_back(from, Bytes(datagram.begin(), datagram.end()));
    }
  }

  void advance(Time now) override {
    if (from_boxes_.size() <= kBoxesRead) behind_since_ = now;
    if (now - behind_since_ >= 100ms && from_boxes_.size() > kBoxesRead) {
      from_boxes_.erase(from_boxes_.begin(), from_boxes_.end() - kBoxesRead);
      behind_since_ = now;
      node_.overwhelmed(now);
    }
    const std::size_t messages = read(now, from_boxes_, kBoxesRead);
    const std::size_t packets = read(now, from_servers_, kServersRoom);
    if (node_.deadline() <= now) node_.advance(now);
    const transport::Traffic sent = node_.status(now).sent;
    const Seconds work = kMessage * messages + kPacket * packets +
                         kByte * (sent.total() - sent_.total()) +
                         kParityByte * (sent.parity - sent_.parity);
    sent_ = sent;
    note_strain(now, to_duration(work / share_(to_seconds(now - began_))));
    free_at_ = now + std::max<Duration>(to_duration(work / share_(to_seconds(now - began_))), 4ms);
  }

  Time deadline() const override {
    const bool idle = from_boxes_.empty() && from_servers_.empty();
    return idle ? std::max(node_.deadline(), free_at_) : free_at_;
  }

 private:
  using Queue = std::deque<std::pair<Address, Bytes>>;

  static constexpr std::size_t kBoxesRoom = 500;
  static constexpr std::size_t kBoxesRead = 13;
  static constexpr std::size_t kServersRoom = 100;
  static constexpr Seconds kMessage = 400e-6;
  static constexpr Seconds kPacket = 180e-6;
  static constexpr Seconds kByte = 0.16e-6;
  static constexpr Seconds kParityByte = 1e-6;

  void note_strain(Time now, Duration takes) {
    if (now >= weighed_at_ + 100ms) {
      const Duration passed = now - std::exchange(weighed_at_, now);
      node_.note_strain(now, {to_seconds(std::exchange(at_work_, {})) / to_seconds(passed)});
    }
    at_work_ += takes;
  }

  std::size_t read(Time now, Queue& queue, std::size_t most) {
    const std::size_t count = std::min(queue.size(), most);
    for (std::size_t i = 0; i < count; ++i, queue.pop_front()) {
      node_.receive(now, queue.front().first, queue.front().second);
    }
    return count;
  }

  access::AccessNode& node_;
  Share share_;
  Time began_;
  Time free_at_{};
  Time behind_since_{};
  Time weighed_at_{};
  Duration at_work_{};  // since then
  Queue from_boxes_;
  Queue from_servers_;
  transport::Traffic sent_;
};

class Overload : public testing::Test {
 protected:
  Report run(const Processor::Share& share, std::string_view more = "") {
    return run(std::string(kNeighborhood).append(more), share);
  }

  Report run(std::string_view scenario, const Processor::Share& share) {
    return simulate(
        parse_scenario(std::string(scenario), settings_), scratch_.path(),
        [this](Seconds, const Progress& progress) { after_.push_back(progress); },
        [&](Nodes& nodes) {
          for (const auto& node : nodes.access) processors_.emplace_back(node->host(), share);
        });
  }

  // The viewers were admitted while they shared a few streams, and so took little time.
  Report kill_after_a_storm(int seed) {
    settings_ = {"cluster.access_nodes=3", "audience.0.titles={ranks=1}",
                 "fault=[{at_s=47, kind='kill', target='access:0'}]",
                 "seed=" + std::to_string(seed)};
    return run(kHub, [](Seconds) { return 1.0; });
  }

  void expect_well_from(std::size_t second) const {
    EXPECT_EQ(after_.back().gap_frames, after_[second].gap_frames);
    EXPECT_EQ(after_.back().stalls, after_[second].stalls);
    // Not the last second's count, in which one who has reached the end may be between films.
    EXPECT_EQ(std::ranges::max(after_ | std::views::drop(second), {}, &Progress::watching).watching,
              kAdmitted + kLatecomers);
  }

  std::vector<std::string> settings_;
  Scratch scratch_;
  std::list<Processor> processors_;
  std::vector<Progress> after_{{}};  // so many seconds
};

TEST_F(Overload, ANodeThatKeepsUpRefusesNobody) {
  const Report report = run([](Seconds) { return 1.0; });
  EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();
  EXPECT_EQ(after_.back().refusals, 0);
  expect_well_from(0);
}

TEST_F(Overload, AStarvedNodeRefusesNewcomersAndRecoversByItself) {
  run([](Seconds now) { return now > 20 && now < 28 ? 0.3 : 1.0; });
  EXPECT_GT(after_[28].gap_frames, 0) << "it was not starved";
  EXPECT_EQ(after_[28].watching, kAdmitted);
  EXPECT_NE(scratch_.history_text().find("at_door"), std::string::npos);
  expect_well_from(36);
}

TEST_F(Overload, APausedNodeTakesAllItsBoxesBackWithoutSinking) {
  run([](Seconds) { return 1.0; },
      R"([[fault]]
         at_s = 20
         for_s = 3
         kind = "pause"
         target = "access:0")");
  EXPECT_GT(after_[25].stalls, 0);
  expect_well_from(34);
}

TEST_F(Overload, NodesThatAreAllShortOfTimeBearAStormAndThePauseOfOne) {
  run(kHub, [](Seconds) { return 0.35; });
  EXPECT_GT(after_[30].watching, 180);
  EXPECT_LT(after_.back().gap_frames, 25 * after_[30].watching) << "a second for each viewer";
  EXPECT_EQ(after_.back().gap_frames, after_[48].gap_frames);
  EXPECT_EQ(after_.back().stalls, after_[48].stalls);
}

TEST_F(Overload, ANodeAdoptsAllOfItsOnlyPeersViewersWithinFiveSeconds) {
  settings_ = {"cluster.access_nodes=2", "audience.0.viewers=500", "event=[]",
               "fault=[{at_s=40, kind='kill', target='access:0'}]"};
  const Report report = run(kHub, [](Seconds) { return 1.0; });
  EXPECT_GT(after_[39].refusals, 0) << "the processors were no limit";
  EXPECT_GT(after_[39].watching, 200);
  EXPECT_EQ(after_.back().gap_frames, after_[55].gap_frames) << "it never caught up";
  EXPECT_EQ(report.verdict.counts[raw(Promise::kResume)], 0) << report.verdict.to_string();
}

class OverloadBySeed : public Overload, public testing::WithParamInterface<int> {};

TEST_P(OverloadBySeed, PeersHaveTimeForTheViewersOfANodeThatDiesAfterAStorm) {
  const Report report = kill_after_a_storm(GetParam());
  EXPECT_EQ(after_[46].gap_frames, 0) << "the storm alone was too much";
  EXPECT_EQ(after_.back().gap_frames, after_[57].gap_frames) << "they never caught up";
  EXPECT_EQ(report.verdict.counts[raw(Promise::kResume)], 0) << report.verdict.to_string();
}

INSTANTIATE_TEST_SUITE_P(Seed, OverloadBySeed, testing::Range(1, 6));

TEST_F(Overload, ExpectedToFailPeersStallNobodyWhenANodeDiesAfterAStorm) {
  std::uint64_t disturbed = 0;
  for (int seed = 1; seed <= 24 && disturbed == 0; ++seed) {
    disturbed = kill_after_a_storm(seed).verdict.counts[raw(Promise::kIsolation)].value_or(0);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(disturbed, 0), "disturbed");
}

}  // namespace
}  // namespace kvod::lab::simulate
