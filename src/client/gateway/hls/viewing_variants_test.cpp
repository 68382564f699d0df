#include "client/gateway/hls/test_viewing.h"

namespace kvod::gateway::hls::viewing_test {
namespace {

class HlsVariants : public HlsViewing {
 protected:
  HlsVariants() {
    film.variants = {{.id = kFilm.id, .peak_kbps = 6000},
                     {.id = TitleId{2}, .peak_kbps = 2200},
                     {.id = TitleId{3}, .peak_kbps = 700}};
    patience = 8s;
  }

  static Resource segment(VariantIndex variant, SegmentIndex index) {
    return {.kind = Resource::Kind::kSegment, .segment = index, .variant = variant};
  }

  void take(VariantIndex variant, SegmentIndex first, SegmentIndex end) {
    for (; first < end; ++first) {
      const Answer answer = get(segment(variant, first)).value();
      ASSERT_EQ(answer.outcome, Outcome::kOk);
      ASSERT_EQ(answer.packages.at(0), cache.find(film.variants[variant].id, 2 * first));
      ASSERT_EQ(answer.packages.at(1), cache.find(film.variants[variant].id, 2 * first + 1));
    }
  }
};

TEST_F(HlsVariants, EachHasItsOwnPlaylistAndPeak) {
  const std::string master = get({})->text;
  EXPECT_THAT(master, testing::ContainsRegex("INF:BANDWIDTH=700000,[^\n]*\nfolder~0/v2_0.m3u8"));
  EXPECT_THAT(get(Resource::parse("v2_0.m3u8").value())->text, HasSubstr("\nv2_0-17.ts\n"));
  EXPECT_EQ(Resource::parse("v2_0-17.ts"), segment(2, 17));
  EXPECT_EQ(get(segment(3, 0))->outcome, Outcome::kNotFound);
  for (const char* name : {"v_0.m3u8", "v-1_0.m3u8", "v1_1.m3u8", "v1_text0.vtt", "v1_", "v1"}) {
    EXPECT_FALSE(Resource::parse(name)) << name;
  }
}

TEST_F(HlsVariants, ASwitchIsNoKeyOfTheViewers) {
  take(0, 0, 10);
  take(2, 10, 20);
  take(1, 19, 21);
  take(0, 21, 30);
  EXPECT_EQ(switches, 3);
  EXPECT_FALSE(attended);
  EXPECT_FALSE(closed);
}

TEST_F(HlsVariants, APlayerFillsASmallBufferAtOnceAndThenNeverWaits) {
  take(2, 0, 12);
  EXPECT_LE(now - Time(), 5s);
  patience = 0s;
  for (SegmentIndex next = 12; next < 60; ++next) {
    run(1s);
    take(2, next, next + 1);
  }
}

TEST_F(HlsVariants, AGreedyPlayerGainsLittleAndCostsFewJumps) {
  take(2, 0, 200);
  EXPECT_GE(now - Time(), 180s);
  EXPECT_LE(jumps, 12);
}

TEST_F(HlsVariants, FetchingItsBufferAgainIsNoSeekButGoingBehindItsPictureIs) {
  take(2, 0, 29);
  get({.kind = Resource::Kind::kSegment, .segment = 29, .variant = 2}, 9);  // its picture is at 20
  take(0, 21, 32);
  EXPECT_FALSE(attended);
  take(1, 10, 11);
  EXPECT_TRUE(attended);
}

// A page tells of its seeks itself, so no request of its player's is one.
TEST_F(HlsVariants, APageThatFetchesItsBufferAgainSeeksOnlyWhenItSaysSo) {
  take(2, 0, 30);
  says(20);
  take(0, 21, 32);
  EXPECT_FALSE(attended);
  take(1, 10, 11);
  EXPECT_FALSE(attended);
  viewing.hear(now, {.place = 10, .key = PageReport::Key::kSeek, .pressed_at = now});
  EXPECT_TRUE(attended);
  EXPECT_EQ(place, 10);
}

TEST_F(HlsVariants, APlayerThatProbesThemAllDoesNotSeek) {
  for (const VariantIndex variant : {0, 1, 2}) take(variant, 0, 2);
  take(0, 2, 8);
  take(2, 2, 4);
  EXPECT_FALSE(attended);
}

TEST_F(HlsVariants, RequestsForAllAtOnceAreAnsweredInTurn) {
  int answered = 0;
  const auto reply = std::make_shared<Request::Reply>(
      [&](const Answer& answer) { answered += answer.outcome == Outcome::kOk ? 1 : 0; });
  for (const VariantIndex variant : {2, 0, 1}) {
    viewing.ask(now, {.resource = segment(variant, 0), .reply = reply});
  }
  run(5s);
  EXPECT_EQ(answered, 3);
  EXPECT_EQ(switches, 3);
}

TEST_F(HlsVariants, AGapInOneIsNoGapInAnother) {
  take(0, 0, 10);
  lost = {20};
  EXPECT_EQ(get(segment(1, 10)).value().outcome, Outcome::kGap);
  lost.clear();
  take(2, 10, 12);
}

TEST_F(HlsVariants, ASilentPlayerMayHoldMoreOfALowRate) {
  get({});
  take(2, 0, 200);
  EXPECT_EQ(place, 0);
}

TEST_F(HlsVariants, OneThatBringsNoFilmHoldsUpNoOther) {
  take(0, 0, 3);
  unreachable = film.variants[2].id;
  const auto reply = std::make_shared<Request::Reply>([](const Answer& /*given*/) {});
  viewing.ask(now, {.resource = segment(2, 3), .in_folder = true, .reply = reply});
  take(0, 30, 31);
}

}  // namespace
}  // namespace kvod::gateway::hls::viewing_test
