// A box reboots in its first moments on a full cluster, and something fails about then.

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "lab/history/reader.h"
#include "lab/history/session.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// The crowd leaves no room but on node 0, where viewer 0 arrives.
constexpr Seconds kArrival = 4;
constexpr std::string_view kFullElsewhere = R"(
name = "full-elsewhere"
duration_s = 12
measure_from_s = 0
cluster = { servers = 3, access_nodes = 3, server_streams = 60, access_streams = 10, synch_buffer_s = 600, box_buffer_s = 4 }
catalog = { titles = 20, length_s = 3000, bitrate_kbps = 60 }

[[audience]]
name = "rebooting"
viewers = 1
nodes = [0]
arrive_s = 4
titles = { ranks = [1, 1], zipf = 1.0 }
start = "beginning"
replace = false
controls_per_hour = 0
controls = []

[[audience]]
name = "crowd"
viewers = 16
nodes = [1, 2]
arrive_s = [1, 3.5]
titles = { ranks = [2, 20], zipf = 0.1 }
start = "spread"
replace = false
controls_per_hour = 0
controls = []
)";

std::string fault(Seconds at, Seconds lasts, std::string_view what) {
  return fmt::format("[[fault]]\nat_s = {}\nfor_s = {}\n{}\n", at, lasts, what);
}

struct Failure {
  const char* name;
  const char* what;
  int servers = 3;
  bool store_out = false;  // too, from before the arrival until after the reboot
};

void PrintTo(const Failure& failure, std::ostream* out) { *out << failure.name; }

class Reboot : public testing::TestWithParam<Failure> {
 protected:
  void expect_no_refusal(Seconds reboot_after, Seconds failure_after) {
    SCOPED_TRACE(fmt::format("reboot after {} s, failure after {} s", reboot_after, failure_after));
    std::string text = fmt::format(
        "{}[[event]]\nat_s = {}\nover_s = 0\naudience = 'rebooting'\nviewers = 1\n"
        "control = {{ kind = 'reboot' }}\n{}",
        kFullElsewhere, kArrival + reboot_after,
        fault(kArrival + failure_after, 3, GetParam().what));
    for (int member = 0; GetParam().store_out && member < 2; ++member) {
      text += fault(kArrival - 0.1, 1, fmt::format("kind = 'kill'\ntarget = 'store:{}'", member));
    }
    const Report report =
        simulate(parse_scenario(text, {fmt::format("seed={}", ++runs_),
                                       fmt::format("cluster.servers={}", GetParam().servers)}),
                 scratch_.path());
    EXPECT_TRUE(report.verdict.passed()) << report.verdict.to_string();

    EXPECT_THAT(scratch_.history_text(), testing::HasSubstr("the service is full"));
    const history::Recording recording = history::read_file(scratch_.path() / "history/all.jsonl");
    const auto sessions = history::sessions_of(0, recording.viewers.at(0), recording.last_t);
    const auto first =
        std::ranges::find(sessions, history::Close::Reason::kReboot, &history::Session::closed);
    ASSERT_GE(sessions.end() - first, 2);
    ASSERT_TRUE(first[1].admitted);
    EXPECT_LT(first[1].admitted_at() - first->ended_at, 5);

    const auto is_acknowledged = [](const auto& save) { return save.acknowledged_at.has_value(); };
    if (first->admitted && std::ranges::none_of(first->saves, is_acknowledged)) {
      const Seconds after_admission = kArrival + failure_after - first->admitted_at();
      closest_failure_ = std::min(closest_failure_, std::abs(after_admission));
      closest_reboot_ = std::min(closest_reboot_, first->ended_at - first->admitted_at());
    }
  }

  // To the admission, among the runs in which the box rebooted with no save acknowledged.
  Seconds closest_failure_ = 1;
  Seconds closest_reboot_ = 1;
  Scratch scratch_;
  int runs_ = 0;
};

// The admission comes after about 55 ms, and the first save is acknowledged 0.1 s later.
// With the store out, the box first asks two more nodes about the title, which takes 68 ms.
TEST_P(Reboot, IsNotRefusedWhateverTheTiming) {
  const Seconds later = GetParam().store_out ? 0.068 : 0;
  for (const Seconds reboot_after : {0.056, 0.08, 0.13, 0.4}) {
    for (const Seconds failure_after : {0.043, 0.046, 0.05, 0.06, 0.09, 0.14}) {
      expect_no_refusal(later + reboot_after, later + failure_after);
    }
  }
  EXPECT_LT(closest_failure_, 0.005) << "the timings have come to miss the admission";
  EXPECT_LT(closest_reboot_, 0.005) << "the timings have come to miss the admission";
}

INSTANTIATE_TEST_SUITE_P(
    With, Reboot,
    testing::Values(
        Failure{"NodeKilled", "kind = 'kill'\ntarget = 'access:0'"},
        Failure{"NodePaused", "kind = 'pause'\ntarget = 'access:0'"},
        Failure{"NodeCutFromServers", "kind = 'cut'\ntarget = 'access:0'\nfrom = 'servers'"},
        Failure{"NodeCutFromBoxes", "kind = 'cut'\ntarget = 'access:0'\nfrom = 'boxes'"},
        Failure{"ServerKilled", "kind = 'kill'\ntarget = 'server:0'"},
        Failure{"OnlyServerKilled", "kind = 'kill'\ntarget = 'server:0'", 1},
        Failure{"NodeKilledAndStoreOut", "kind = 'kill'\ntarget = 'access:0'", 3, true}));

}  // namespace
}  // namespace kvod::lab::simulate
