#include "film/capture/hand_over.h"

#include <gtest/gtest.h>

#include "film/capture/cut/format.h"
#include "film/capture/take_report.h"

namespace kvod::capture {
namespace {

using namespace std::chrono_literals;
using Feed = Cover::Feed;

// A minute into a programme with blocks of a second, all of it heard and stored.
class RecorderHandOver : public testing::Test {
 protected:
  RecorderHandOver() {
    report.began = began - 10s;
    report.order.set_id(7);
    report.order.set_name("Final");
    report.order.add_feeds();
    report.order.set_from_ms(ms_of(began));
    report.order.set_until_ms(ms_of(began + 1h));
    Format& format = *report.order.mutable_format();
    format.set_frames_per_block(25);
    format.set_rate_num(25);
    format.set_rate_den(1);
    format.set_live_since_ms(ms_of(began));
    report.counted.blocks = report.counted.account.passed = 60;
    report.hearing = {.has_joined = true, .whole_until = 60, .whole_since = 0};
  }

  Cover cover() const { return report.cover_at(now, intake); }

  const Date began = to_date(1'800'000'000);
  Date now = began + 61s;
  TakeReport report;
  TakeReport::Intake intake{.last_picture = now};
};

TEST_F(RecorderHandOver, NeedsATwinForEachOrder) {
  Cover other = cover();
  other.order = 8;
  other.name = "News";
  EXPECT_EQ(find_uncovered({}, {}), std::nullopt);
  EXPECT_EQ(find_uncovered({cover(), other}, {other, cover()}), std::nullopt);
  EXPECT_EQ(find_uncovered({cover(), other}, {cover()}), "News");
}

TEST_F(RecorderHandOver, WaitsUntilWhatOnlyTheLeaverHeardIsStored) {
  Cover leaver = cover();
  report.hearing.whole_since = 50;
  leaver.passed = 49;
  EXPECT_EQ(find_uncovered({leaver}, {cover()}), "Final");
  leaver.passed = 50;
  EXPECT_EQ(find_uncovered({leaver}, {cover()}), std::nullopt);
}

TEST_F(RecorderHandOver, TakesNoTwinThatHasNotShownItself) {
  const std::vector<std::function<void()>> flaws{
      [&] { report.hearing.whole_since = 59; },
      [&] { report.hearing.whole_since.reset(); },
      [&] { intake.last_picture = now - 2s; },
      [&] { intake.last_picture = now += 10s; },  // so it stores nothing of what it hears
      [&] { intake.why_unspooled = "the disk is full"; },
      [&] { report.failure = "it cannot listen"; },
      [&] { report.order.clear_format(); }};
  for (const auto& flaw : flaws) {
    const auto sound = std::tuple(report, intake, now);
    ASSERT_EQ(cover().feed, Feed::kWhole);
    flaw();
    EXPECT_EQ(cover().feed, Feed::kUnproven);
    std::tie(report, intake, now) = sound;
  }
}

TEST_F(RecorderHandOver, IsNotHeldUpByAFeedThatIsDeadAtBoth) {
  const Cover hearing = cover();
  now += 20s;
  EXPECT_EQ(find_uncovered({cover()}, {cover()}), std::nullopt);
  EXPECT_EQ(find_uncovered({hearing}, {cover()}), "Final");
}

}  // namespace
}  // namespace kvod::capture
