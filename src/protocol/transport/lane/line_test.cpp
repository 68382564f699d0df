#include "protocol/transport/lane/line.h"

#include <gtest/gtest.h>

#include "protocol/wire/packet.h"

namespace kvod::transport {
namespace {

using namespace std::chrono_literals;

// Private film fills all but a hundredth of the line, so what is in the queue stays there.
TEST(Line, AllowsForTheLastTrainsOfGroupsThatHaveEnded) {
  const Hop hop{Hop::Kind::kPlant, from_streams(60), 6000};
  for (std::size_t groups = 1; groups <= 3; ++groups) {
    Line line(hop, {});
    Time now{1000s};
    Time empty_at = now;
    const auto queue = [&](std::size_t packets) {
      const auto bytes = static_cast<double>(packets * wire::kMaxPayload);
      empty_at = std::max(empty_at, now) + to_duration(bytes / hop.line_bytes(line.rate()));
      EXPECT_LE(to_seconds(empty_at - now) * hop.line_bytes(line.rate()), 60'000)
          << groups << " groups";
      return bytes;
    };
    for (std::size_t count = 0; count < groups; ++count) {
      const auto ended = std::make_shared<GroupLoad>();
      line.groups().join(ended);
      queue(LineCapacity{}.group_train());
      line.groups().leave(now, *ended);
    }
    for (const Time until = now + 100ms; now < until; now += 100us) {
      if (line.open_at(now, Haste::kStarting) <= now) line.carry(now, queue(line.train(now)));
    }
  }
}

TEST(Line, TakesOnlyAsManyGroupsOfALargeTitleAsItCarries) {
  const auto most_groups = [](double title, double line) {
    HeardGroups heard({from_streams(title), {from_streams(line)}});
    while (heard.room({}) > 0) heard.join(std::make_shared<GroupLoad>(GroupLoad{.bytes_per_s = 1}));
    return heard.count({});
  };
  EXPECT_EQ(most_groups(0.35, 8), 4);
  EXPECT_EQ(most_groups(1, 8), 4);
  EXPECT_EQ(most_groups(2.7, 16), 2);
  EXPECT_EQ(most_groups(2.7, 8), 1);
}

TEST(Line, LetsNoTrainCatchUpWithOneThatLeftLate) {
  const Hop hop{Hop::Kind::kPlant, from_streams(60), 6000};
  Line line(hop, {});
  const Time now{1000s};
  line.carry(now, 32.0 * wire::kMaxPayload);
  const Duration gap = line.open_at(now, Haste::kStarting) - now;
  line.note_departure(now + 11ms);
  EXPECT_GE(line.open_at(now + 11ms, Haste::kStarting), now + 10ms + gap);
}

}  // namespace
}  // namespace kvod::transport
