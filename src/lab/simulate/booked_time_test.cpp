// Open bugs of access nodes whose processor time is fully booked.

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <ranges>

#include "lab/history/reader.h"
#include "lab/history/session.h"
#include "lab/simulate/simulate.h"
#include "lab/simulate/test_support.h"

namespace kvod::lab::simulate {
namespace {

// The links could carry all of these, and the processors under half. A crowd rewinds from 22 s on.
constexpr std::string_view kStorm = R"(
duration_s = 60
cluster = { servers = 3, access_nodes = 1, server_streams = 800, access_streams = 600, synch_buffer_s = 1000, box_buffer_s = 4, cpu_speed = 0.02 }
catalog = { titles = 300, bitrate_kbps = 60 }
audience = [
  { name = "films", viewers = 150, arrive_s = [0, 18], titles = { ranks = [2, 300] }, start = { at_s = [0, 3000] } },
  { name = "match", viewers = 150, arrive_s = [0, 18], titles = { ranks = 1 }, start = "together" },
]
event = [{ at_s = 22, over_s = 6, audience = "match", viewers = 150, control = { kind = "skip", by_s = [-21, -5] } }]
)";
// It is over at 33 s.
constexpr const char* kSlowSpell =
    "fault=[{ at_s = 23, target = 'access:0', kind = 'slow-cpu', speed = 0.1, for_s = 10 }]";

class BookedTime : public testing::Test {
 protected:
  // A bug is cured only once no seed shows it.
  void expect_to_fail(std::vector<std::string> settings, const std::function<bool()>& is_well) {
    const bool always = is_always(std::move(settings), is_well);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(always), "always");
  }

  bool is_always(std::vector<std::string> settings, const std::function<bool()>& is_well) {
    settings.emplace_back();
    return std::ranges::all_of(std::views::iota(1, 17), [&](int seed) {
      settings.back() = fmt::format("seed={}", seed);
      after_ = {{}};
      verdict_ = simulate(parse_scenario(std::string(kStorm), settings), scratch_.path(),
                          [this](Seconds, const Progress& progress) { after_.push_back(progress); })
                     .verdict;
      EXPECT_GT(after_[22].refusals, 0) << "the processors were no limit";
      EXPECT_EQ(after_[22].gap_frames, 0);
      for (const Promise promise : {Promise::kOrder, Promise::kContent, Promise::kDurability}) {
        EXPECT_EQ(verdict_.counts[raw(promise)], 0) << verdict_.to_string();
      }
      return is_well();
    });
  }

  bool a_control_waits(Seconds from, Seconds until) const {
    const auto end = static_cast<Seconds>(after_.size() - 1);
    const history::Recording recording = history::read_file(scratch_.path() / "history/all.jsonl");
    const auto waits = [=](const history::Request& request) {
      return request.t <= from && request.settled_at > until;
    };
    for (const auto& [viewer, lines] : recording.viewers) {
      for (const history::Session& session : history::sessions_of(viewer, lines, end)) {
        if (std::ranges::any_of(session.requests, waits)) return true;
      }
    }
    return false;
  }

  Scratch scratch_;
  Verdict verdict_;
  std::vector<Progress> after_;  // so many seconds
};

TEST_F(BookedTime, ExpectedToFailALoneNodeKeepsEveryPromiseInAStorm) {
  expect_to_fail({"duration_s=38", "event.0.over_s=1"}, [this] { return verdict_.passed(); });
}

TEST_F(BookedTime, APairServesAStormWithin20SecondsOfItsEnd) {
  EXPECT_TRUE(is_always({"duration_s=50", "cluster.access_nodes=2"},
                        [this] { return !a_control_waits(28, 28 + 20); }));
}

TEST_F(BookedTime, ALoneNodeServesAStormWithin20SecondsOfASlowSpell) {
  EXPECT_TRUE(
      is_always({"duration_s=55", kSlowSpell}, [this] { return !a_control_waits(33, 33 + 20); }));
}

TEST_F(BookedTime, ExpectedToFailALoneNodeHasNoGap15SecondsAfterASlowSpellInAStorm) {
  expect_to_fail({"duration_s=55", kSlowSpell},
                 [this] { return after_.back().gap_frames == after_[33 + 15].gap_frames; });
}

TEST_F(BookedTime, ExpectedToFailALoneNodeKeepsEveryPromiseAfterAStopOfEveryNode) {
  std::string faults;
  for (const char* node : {"server:0", "server:1", "server:2", "access:0"}) {
    faults += fmt::format("{{ at_s = 25, target = '{}', kind = 'pause', for_s = 5 }},", node);
  }
  expect_to_fail({"duration_s=45", "event=[]", fmt::format("fault=[{}]", faults)},
                 [this] { return verdict_.passed(); });
}

}  // namespace
}  // namespace kvod::lab::simulate
