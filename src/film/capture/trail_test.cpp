// Recorders hear one feed by paths of their own, in virtual time, and the finished title must have
// each picture that any of them heard. All is real but for the threads, the sockets and the vote.

#include "film/capture/trail.h"

#include <gtest/gtest-spi.h>

#include "film/capture/splicer.h"
#include "film/capture/test_feed.h"
#include "film/recording/test_voter.h"

namespace kvod::capture::test {
namespace {

using recording::Reply;
using recording::Request;
using testing::Contains;

constexpr Seconds kStep = 0.05;
constexpr int kGroup = 12;

// What one recorder gets of the feed, and when it can reach the servers.
struct Path {
  Seconds delay = 0;
  int lost_from = 0;  // pictures, like the next
  int lost_until = 0;
  Seconds away_from = 0;
  Seconds away_until = 0;
};

const Feed& the_feed() {
  static const Feed feed = make_feed(kGroup, steady_clock, {.grainy = true});
  return feed;
}

Feed by(const Path& path, Feed feed) {
  feed.erase(feed.begin() + path.lost_from, feed.begin() + path.lost_until);
  for (Burst& burst : feed) burst.at += path.delay;
  return feed;
}

class Studio {
 public:
  // The first path's recorder gives the format, as `settle` has changed it.
  explicit Studio(const std::vector<Path>& paths, const Feed& feed = the_feed(), Seconds more = 0,
                  const std::function<Format(Format)>& settle = std::identity()) {
    server_.boot_as_a_first_voter();
    Ear first(by(paths.front(), feed));
    std::optional<Format> format;
    for (; !format; now_ += kStep) {
      first.hear_until(date());
      format = first.cutter.survey(to_date(kBegins), kStreamKbps);
    }
    order_.add_feeds();
    order_.set_stream_kbps(kStreamKbps);
    *order_.mutable_format() = settle(*format);
    order_.set_until_ms(order_.format().live_since_ms() +
                        std::lround(1000 * (kCadence.time_of(kPictures - 1) + more)));
    for (const Path& path : paths) recorders_.emplace_back(recorders_.size(), path, feed, order_);

    const auto is_at_work = [&](const Recorder& one) { return one.trail.block() < blocks(); };
    for (; now_ < 2000 && std::ranges::any_of(recorders_, is_at_work); now_ += kStep) {
      for (Recorder& recorder : recorders_) {
        if (now_ >= recorder.path.away_from && now_ < recorder.path.away_until) continue;
        while (is_at_work(recorder) && take_a_step(recorder)) {
        }
      }
    }
  }

  std::vector<int> live() {
    return pictures([](BlockIndex) { return false; });
  }
  std::vector<int> finished() {
    const auto versions = [&](BlockIndex block) { return look(block, std::nullopt).versions; };
    Splicer splicer(blocks(), versions);
    return pictures([&](BlockIndex block) {
      return versions(block).is_mended() && splicer.takes_the_mend(block);
    });
  }
  Account account(std::size_t recorder) const {
    Account told;
    recorders_.at(recorder).trail.tell(told);
    return told;
  }

 private:
  struct Recorder {
    Recorder(std::uint32_t id, const Path& own, const Feed& feed, const Order& order)
        : path(own), ear(by(own, feed)), trail(id, order, ear.cutter) {}

    Path path;
    Ear ear;
    Trail trail;
  };

  Date date() const { return to_date(kBegins + now_); }
  BlockIndex blocks() const { return timeline_of(order_).blocks(); }

  recording::Sighting look(BlockIndex block, const std::optional<recording::Bid>& bid) {
    Request request = recording::request_for(Request::LOOK, block);
    Reply reply = server_.log->answer(request);
    if (bid) reply.set_yield(bids_.is_outbid(*bid, block, Time(to_duration(now_))));
    recording::Look look(1);
    look.hear(reply);
    return look.sighting();
  }

  // Returns whether it has gone past a block.
  bool take_a_step(Recorder& recorder) {
    Trail& trail = recorder.trail;
    recorder.ear.hear_until(date(), order_);
    if (!trail.plan(order_, {}, date())) return false;
    const Trail::Step step = trail.judge(look(trail.block(), trail.bid()), date());
    if (step == Trail::Step::kWait) return false;
    if (step != Trail::Step::kPass) {
      const Cutter::Block& made = trail.cut(order_);
      Request request = recording::request_for(
          step == Trail::Step::kMend ? Request::MEND : Request::TEACH, trail.block());
      *request.mutable_chunk()->mutable_cursor() = made.cursor;
      request.mutable_chunk()->mutable_play()->set_datagrams(made.play.data(), made.play.size());
      server_.log->answer(request);
    }
    trail.pass(look(trail.block(), std::nullopt), date());
    return true;
  }

  std::vector<int> pictures(const std::function<bool(BlockIndex)>& takes_the_mend) {
    std::vector<int> shown;
    ingest::Decoder decoder(AV_CODEC_ID_H264);
    const auto decode = [&](const AVPacket* picture) {
      decoder.send(picture);
      while (const auto frame = decoder.receive()) shown.push_back(number_on(*frame));
    };
    for (BlockIndex block = 0; block < blocks(); ++block) {
      const Reply reply = server_.log->answer(recording::request_for(Request::FETCH, block));
      const std::string& play =
          (takes_the_mend(block) ? reply.mend() : reply.chunk()).play().datagrams();
      for (const ts::Frame& frame : ts::unwrap_block(Bytes(play.begin(), play.end()))) {
        decode(av::to_packet(frame.picture).get());
      }
    }
    decode(nullptr);
    return shown;
  }

  Seconds now_ = 0;
  Order order_;
  recording::Server server_;
  recording::Bids bids_;
  std::deque<Recorder> recorders_;
};

// Of the pictures that were sent.
std::vector<int> lacking_in(const std::vector<int>& shown) {
  std::vector<int> lacking = numbers(0, kPictures);
  std::erase_if(lacking, [&](int number) { return std::ranges::count(shown, number) > 0; });
  return lacking;
}

TEST(Trail, ADropoutOnTheShorterOfTwoPathsCostsNoPicture) {
  for (const Seconds longer_by : {0.0, 1.5, 2.5, 4.0, 9.0}) {
    Studio studio({{.lost_from = 100, .lost_until = 150}, {.delay = longer_by}});
    EXPECT_EQ(studio.finished(), numbers(0, kPictures)) << longer_by;
    if (longer_by <= 4) {
      EXPECT_EQ(studio.live(), numbers(0, kPictures)) << longer_by;
    }
  }
}

TEST(Trail, ABacklogWhoseRecorderStaysAwayIsInTheFinishedTitle) {
  Studio studio({{.lost_from = 168, .lost_until = kPictures, .away_from = 4, .away_until = 900},
                 {.lost_until = 144}});
  EXPECT_THAT(studio.live(), Contains(kSlate));
  EXPECT_EQ(studio.finished(), numbers(0, kPictures));
}

TEST(Trail, WhatNobodyHeardIsCounted) {
  const Path path{.lost_from = 96, .lost_until = 144};
  Studio studio({path, path});
  EXPECT_EQ(std::ranges::count(studio.finished(), kSlate), 48);
  EXPECT_EQ(studio.account(1).missing_so_far, 48);
  EXPECT_EQ(studio.account(1).gaps_until, 12);
}

TEST(Trail, AFeedThatWasOnlyHeldUpIsNotShownTwiceByARecorderThatComesBackLater) {
  Feed feed = the_feed();
  for (int number = 96; number < kPictures; ++number) feed[number].at += 5;
  Studio studio({{}, {.away_from = 3, .away_until = 60}}, feed, 6);
  std::vector<int> shown = studio.finished();
  std::erase(shown, kSlate);
  EXPECT_EQ(shown, numbers(0, kPictures));
}

TEST(Trail, AStartThatOnlyARecorderWhichWasAwayHeardIsInTheFinishedTitle) {
  const auto leave_room = [](Format format) {
    return backdated(std::move(format), to_date(kBegins));
  };
  Studio studio({{.lost_until = 96}, {.away_until = 300}}, the_feed(), 0, leave_room);
  EXPECT_EQ(studio.live().front(), kSlate);
  EXPECT_EQ(studio.finished(), numbers(0, kPictures));
}

TEST(PathMeter, TakesAFilmThatIsSentAgainForNoLongerPath) {
  const Timeline timeline{kCadence, {.end = kPictures, .live_since = to_date(kBegins)}};
  Cursor first;
  first.add_pictures(7);
  for (const Seconds listening_from : {-10, 5}) {
    PathMeter meter;
    meter.note_recorded(timeline, first);
    meter.note_heard(7, to_date(kBegins + 20), to_date(kBegins + listening_from));
    EXPECT_NEAR(meter.delay(), listening_from < 0 ? 20 : 0, 0.01);
  }
}

TEST(Trail, ExpectedToFailABlockOfWhichEachHeardAnotherPartHasBoth) {
  const Feed feed = make_feed(35, steady_clock, {.grainy = true});
  Studio studio({{.lost_from = 101, .lost_until = 140},
                 {.lost_from = 70, .lost_until = 105, .away_until = 60}},
                feed);
  const std::vector<int> shown = studio.finished();
  const auto lacks = [&](int number) { return std::ranges::count(shown, number) == 0; };
  const std::ptrdiff_t lost = std::ranges::count_if(numbers(105, kPictures), lacks);
  EXPECT_THAT(shown, testing::IsSupersetOf(numbers(0, 100)));
  EXPECT_LE(lost, 3);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost, 0), "lost");
}

TEST(Trail, ExpectedToFailADropoutBeforeAMuchLongerPathHasBroughtAPictureCostsNone) {
  Studio studio({{.lost_from = 96, .lost_until = 144}, {.delay = 14}});
  const std::vector<int> lost = lacking_in(studio.finished());
  EXPECT_THAT(lost, testing::IsSubsetOf(numbers(96, 144)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost.size(), 0), "lost");
}

// The live edition goes on by the new clock, which leaves the gap too short for its pictures.
TEST(Trail, ExpectedToFailAClockThatGoesBackALittleInAMendedGapCostsNoPicture) {
  const auto clock_of = [](int number) {
    return to_ticks(7200 + kCadence.time_of(number) - (number >= 96 ? 0.4 : 0));
  };
  const Feed feed = make_feed(kGroup, clock_of, {.grainy = true});
  Studio studio({{.lost_from = 84, .lost_until = 132}, {.away_until = 60}}, feed, 1);
  const std::vector<int> lost = lacking_in(studio.finished());
  EXPECT_THAT(lost, testing::IsSubsetOf(numbers(132, 142)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost.size(), 0), "lost");
}

// The dropouts are a group apart, since a block is the work of one recorder.
TEST(Trail, TheFinishedTitleHasEachPictureThatEitherHeardOnEverySeed) {
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    Random random(seed);
    const auto between = [&](int least, int most) {
      return least + static_cast<int>(random.below(most - least + 1));
    };
    std::vector<Path> paths(2);
    const int parting = kGroup * between(9, 13);
    const std::size_t first = random.below(2);
    paths[first].lost_until = between(75, parting);
    paths[first].lost_from = between(70, paths[first].lost_until);
    paths[1 - first].lost_from = between(parting + 2, kPictures);
    paths[1 - first].lost_until = between(paths[1 - first].lost_from, kPictures);
    paths[1].delay = random.chance(0.7) ? random.between(0, 9) : 0;
    for (Path& path : paths) {
      if (random.chance(0.5)) continue;
      path.away_from = random.between(0, 12);
      path.away_until = path.away_from + random.between(0, random.chance(0.5) ? 10 : 200);
    }
    EXPECT_EQ(Studio(paths).finished(), numbers(0, kPictures)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace kvod::capture::test
