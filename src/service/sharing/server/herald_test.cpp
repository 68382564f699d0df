#include "service/sharing/server/herald.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <utility>

namespace kvod::sharing {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(Bands, RepeatAfterAFilmsLength) {
  Bands bands{.width = 10};
  bands.mask = bands.mask_of(-15, 5);
  for (const Seconds phase : {-20.0, -1.0, 9.0, 630.0, -6400.0}) EXPECT_TRUE(bands.holds(phase));
  for (const Seconds phase : {-21.0, 10.0, 320.0, kParked}) EXPECT_FALSE(bands.holds(phase));
  EXPECT_EQ(bands.mask_of(0, 640), Bands::kAll);
  EXPECT_EQ(bands.mask_of(kForever, kParked), 0);
}

// Node n watches the phases from 100 n to 100 n + 100.
class Heralding : public testing::Test, ServerEffects {
 protected:
  Heralding() {
    for (int node = 0; node < 3; ++node) {
      herald.greet(AccessId(node), {});
      watch(node, std::uint64_t{1} << node);
    }
    herald.tell({});
    told();
  }

  void watch(int node, std::uint64_t mask, Seconds origin = 0) {
    herald.watch(AccessId(node), {kTitle, {mask, 100, origin}});
  }
  void run(Seconds phase, std::uint32_t subscribers) {
    herald.announce(0, set(phase, subscribers));
  }
  void open(Seconds now, Seconds phase) { herald.changed(now, kStream, set(phase, 1)); }
  Stream& set(Seconds phase, std::uint32_t subscribers) {
    titles_[kTitle].insert(kStream);
    Stream& stream = streams_[kStream];
    stream.title = kTitle;
    stream.news = {kTitle, kStream, {0, kForever}, phase, subscribers};
    return stream;
  }
  std::vector<int> told() { return std::exchange(told_, {}); }

 private:
  static constexpr TitleId kTitle{1};
  static constexpr StreamId kStream{1};

  void send(AccessId node, const ToAccess& /*message*/) override {
    told_.push_back(static_cast<int>(node));
  }
  bool holds(TitleId /*title*/) const override { return true; }
  std::size_t copies_of(TitleId /*title*/) const override { return 3; }

  Schedule streams_;
  StreamsByTitle titles_;
  std::vector<int> told_;

 protected:
  Herald herald{streams_, titles_, *this};
};

TEST_F(Heralding, TellsTheBandsThatAStreamEntersAndLeaves) {
  run(150, 1);
  EXPECT_THAT(told(), ElementsAre(1));
  run(50, 1);
  EXPECT_THAT(told(), ElementsAre(0, 1));
  run(50, 0);
  EXPECT_THAT(told(), ElementsAre(0));
}

TEST_F(Heralding, TellsANewWatcherOnlyWhatItHasNotHeard) {
  run(150, 1);
  told();
  watch(1, 0b110);
  watch(2, 0b110);
  EXPECT_THAT(told(), ElementsAre(2));
  watch(1, 0b110, 0.04);
  EXPECT_THAT(told(), ElementsAre(1)) << "its clock has drifted";
}

TEST_F(Heralding, WaitsToSeeWhetherANewStreamLasts) {
  open(10, 50);
  herald.advance(10.5);
  EXPECT_THAT(told(), IsEmpty());
  herald.advance(11);
  EXPECT_THAT(told(), ElementsAre(0));
}

TEST_F(Heralding, CountsACrowdRoughly) {
  run(50, 100);
  told();
  run(50, 190);
  EXPECT_THAT(told(), IsEmpty());
  run(50, 200);
  EXPECT_THAT(told(), ElementsAre(0));
}

TEST_F(Heralding, TellsASmallChangeOfLoadOnlyToThoseWhoAsked) {
  herald.owe_load(AccessId{2});
  herald.tell({.reserved = 10, .capacity = 1000});
  EXPECT_THAT(told(), ElementsAre(2));
  herald.tell({.reserved = 30, .capacity = 1000});
  EXPECT_THAT(told(), ElementsAre(0, 1, 2));
  herald.tell({.reserved = 30, .capacity = 1000, .starved = true});
  EXPECT_THAT(told(), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace kvod::sharing
