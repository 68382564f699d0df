#include "film/capture/take.h"

#include <gtest/gtest.h>

#include "film/capture/cut/format.h"

namespace kvod::capture {
namespace {

using namespace std::chrono_literals;

// The programme is long over, and its server has every block, so no block makes the take wait. Its
// driver looks for a request to stop after each turn.
TEST(Take, GoesPastOneBlockInATurnAtMostThoughItIsFarBehindTheAir) {
  const Date began = to_date(1'800'000'000);
  Order order;
  order.set_id(1);
  order.add_voters(0);
  order.add_feeds()->set_recorder(1);  // another, so this one does not listen
  order.set_from_ms(ms_of(began));
  order.set_until_ms(ms_of(began + 1h));
  Format& format = *order.mutable_format();
  format.set_frames_per_block(12);
  format.set_rate_num(25);
  format.set_rate_den(1);
  format.set_live_since_ms(ms_of(began));

  const Moment now{Time(1s), began + 2h};
  Take take(now, 0, order, {{ServerId{0}, {}}}, 1);
  recording::Reply chosen;
  chosen.set_verdict(recording::Reply::CHOSEN);
  for (int turn = 0; turn < 100; ++turn) {
    const BlockIndex before = take.report().counted.blocks;
    for (const recording::Call& call : take.advance(now).calls) {
      take.hear(now.time, {call.number, chosen});
    }
    ASSERT_LE(take.report().counted.blocks, before + 1);
  }
  EXPECT_GE(take.report().counted.blocks, 25);
}

}  // namespace
}  // namespace kvod::capture
