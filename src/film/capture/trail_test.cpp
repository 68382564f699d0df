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
using testing::IsEmpty;

constexpr Seconds kStep = 0.05;
constexpr Seconds kListensFrom = -10;
constexpr int kGroup = 12;

// What one recorder gets of the feed, and when it can reach the servers.
struct Path {
  Seconds delay = 0;
  int lost_from = 0;  // pictures, like the next
  int lost_until = 0;
  Seconds away_from = 0;
  Seconds away_until = 0;
  Seconds held_from = 0;  // by the network, which then sends it all at once
  Seconds held_until = 0;
};

const Feed& the_feed() {
  static const Feed feed = make_feed(kGroup, steady_clock, {.grainy = true});
  return feed;
}

Feed by(const Path& path, Feed feed) {
  feed.erase(feed.begin() + path.lost_from, feed.begin() + path.lost_until);
  for (Burst& burst : feed) {
    burst.at += path.delay;
    if (burst.at >= path.held_from && burst.at < path.held_until) burst.at = path.held_until;
  }
  return feed;
}

class Studio {
 public:
  // The first path's recorder gives the format, as `settle` has changed it.
  explicit Studio(const std::vector<Path>& paths, const Feed& feed = the_feed(), Seconds more = 0,
                  const std::function<Format(Format)>& settle = std::identity()) {
    server_.boot_as_a_first_voter();
    Ear first(by(paths.front(), feed), kListensFrom);
    std::optional<Format> format;
    for (; !format; now_ += kStep) {
      first.hear_until(date());
      format = first.cutter.survey(to_date(kBegins), kStreamKbps);
    }
    order_.add_feeds();
    order_.set_stream_kbps(kStreamKbps);
    *order_.mutable_format() = settle(*format);
    order_.set_until_ms(ms_of(to_date(kBegins)) +
                        std::lround(1000 * (kCadence.time_of(kPictures - 1) + more)));
    for (const Path& path : paths) recorders_.emplace_back(recorders_.size(), path, feed, order_);

    for (; now_ < 2000 && !may_be_finished(); now_ += kStep) {
      for (Recorder& recorder : recorders_) {
        if (now_ >= recorder.path.away_from && now_ < recorder.path.away_until) continue;
        while (!may_be_finished() && take_a_step(recorder)) {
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
    std::vector<int> shown = pictures([&](BlockIndex block) {
      return versions(block).is_mended() && splicer.takes_the_mend(block);
    });
    pushed_out_ = splicer.pushed_out();
    return shown;
  }
  // A line for each block that has a picture.
  std::string describe() {
    const std::vector<int> chosen = live();
    const std::vector<int> mended =
        pictures([&](BlockIndex block) { return look(block, {}).versions.mend.has_value(); });
    const int frames = order_.format().frames_per_block();
    const auto tell = [&](const Cursor& cursor, std::span<const int> all, BlockIndex block) {
      return fmt::format(" {} to {} by {}, {} missing{}{};", all[block * frames],
                         all[(block + 1) * frames - 1], cursor.writer(), cursor.missing(),
                         cursor.flawed() ? ", flawed" : "", cursor.is_behind() ? ", behind" : "");
    };
    std::string lines;
    for (BlockIndex block = 0; block < blocks(); ++block) {
      const auto [live, mend] = look(block, {}).versions;
      if (!mend && live->blank()) continue;
      lines += fmt::format("\nblock {}:{}{}", block, tell(*live, chosen, block),
                           mend ? " mended with" + tell(*mend, mended, block) : "");
    }
    return lines;
  }
  FrameIndex pushed_out() const { return pushed_out_; }  // of the finished title
  Account account(std::size_t recorder) const {
    Account told;
    recorders_.at(recorder).trail.tell(told);
    return told;
  }

 private:
  struct Recorder {
    Recorder(std::uint32_t id, const Path& own, const Feed& feed, const Order& order)
        : path(own), ear(by(own, feed), kListensFrom), trail(id, order, ear.cutter) {}

    Path path;
    Ear ear;
    Trail trail;
  };

  Date date() const { return to_date(kBegins + now_); }
  BlockIndex blocks() const { return timeline_of(order_).blocks(); }

  // At the first moment that the recorders' accounts allow.
  bool may_be_finished() const {
    BlockIndex least = blocks();
    BlockIndex most = 0;
    BlockIndex gaps_until = 0;
    for (std::size_t recorder = 0; recorder < recorders_.size(); ++recorder) {
      const Account told = account(recorder);
      least = std::min(least, told.passed);
      most = std::max(most, told.passed);
      gaps_until = std::max(gaps_until, told.gaps_until);
    }
    return most >= blocks() && least >= gaps_until;
  }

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
  FrameIndex pushed_out_ = 0;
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
    meter.note_heard(7, {.arrival = to_date(kBegins + 20),
                         .reception = {.listening_since = to_date(kBegins + listening_from)}});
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

TEST(Trail, ADropoutBeforeAMuchLongerPathHasBroughtAPictureCostsNone) {
  for (const Seconds longer_by : {9.5, 11.0, 14.0, 30.0, 55.0}) {
    Studio studio({{.lost_from = 96, .lost_until = 144}, {.delay = longer_by}});
    EXPECT_EQ(studio.finished(), numbers(0, kPictures)) << longer_by;
  }
}

// A channel is on the air before its programme, so the longer path has other pictures meanwhile.
TEST(Trail, ADropoutWhileTheLongerPathStillHasTheProgrammeBeforeCostsNoPicture) {
  constexpr int kBefore = 32 * kGroup;
  Feed feed = make_feed(kGroup, steady_clock,
                        {.grainy = true, .pictures = kBefore + kPictures, .lead_in = kBefore});
  for (Burst& burst : feed) burst.at -= kCadence.time_of(kBefore);
  for (const Seconds longer_by : {2.5, 5.0, 9.0, 14.0, 30.0}) {
    Studio studio({{.lost_from = kBefore + 96, .lost_until = kBefore + 144}, {.delay = longer_by}},
                  feed);
    std::vector<int> shown = studio.finished();
    shown.erase(shown.begin(), std::ranges::find(shown, 0));
    EXPECT_EQ(shown, numbers(0, kPictures)) << longer_by;
  }
}

Feed with_a_jump(int group, int at, Seconds by) {
  const auto clock_of = [=](int number) {
    return to_ticks(7200 + kCadence.time_of(number) + (number >= at ? by : 0));
  };
  return make_feed(group, clock_of, {.grainy = true});
}

// The live edition goes on by the new clock, which may leave the gap too short for its pictures.
TEST(Trail, AClockThatJumpsInAMendedGapCostsNoPicture) {
  for (const Seconds jump : {-1.6, -0.48, -0.4, 0.96, 3000.0}) {
    const Feed feed = with_a_jump(kGroup, 96, jump);
    for (const Path& other : {Path{.away_until = 60}, Path{.delay = 14}}) {
      Studio studio({{.lost_from = 84, .lost_until = 132}, other}, feed, 2);
      EXPECT_THAT(lacking_in(studio.finished()), IsEmpty()) << jump << " " << other.delay;
      EXPECT_EQ(studio.pushed_out(), 0);
    }
  }
}

TEST(Trail, AClockThatJumpsInAMendedGapCostsNoPictureOfLongGroups) {
  for (const Seconds jump : {-3000.0, -0.4, 3000.0}) {
    Studio studio({{.lost_from = 70, .lost_until = 140}, {.away_until = 60}},
                  with_a_jump(35, 105, jump), 2);
    EXPECT_THAT(lacking_in(studio.finished()), IsEmpty()) << jump;
  }
}

TEST(Trail, PicturesThatAMendPushesOutAreCountedIfItsRecorderThenLosesTheFeed) {
  Studio studio({{.lost_from = 84, .lost_until = 132},
                 {.lost_from = 156, .lost_until = kPictures, .away_until = 60}},
                with_a_jump(kGroup, 96, -0.4), 1);
  const std::vector<int> lost = lacking_in(studio.finished());
  EXPECT_EQ(studio.pushed_out(), std::ssize(lost));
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

// A decoder that has missed a key frame gives the last pictures before the dropout after later
// ones. Neither recorder has the rest of that group.
TEST(Trail, ADropoutThatTakesAKeyFrameMovesNoLaterPicture) {
  const Feed feed = grainy_feed(kGroup);
  for (const auto& [from, until] : {std::pair{96, 102}, {96, 104}, {101, 109}}) {
    for (const Seconds held_until : {0.0, 6.7}) {
      Studio studio({{.lost_from = from,
                      .lost_until = until,
                      .away_from = 3.7,
                      .away_until = 6.7,
                      .held_from = 3.7,
                      .held_until = held_until},
                     {.lost_from = 72, .lost_until = 120}},
                    feed);
      std::vector<int> shown = studio.finished();
      shown.erase(shown.begin() + 93, shown.begin() + 120);
      std::vector<int> sent = numbers(0, kPictures);
      sent.erase(sent.begin() + 93, sent.begin() + 120);
      EXPECT_EQ(shown, sent) << from << " to " << until << ", held until " << held_until;
    }
  }
}

class OneDropout : public testing::TestWithParam<int> {};

TEST_P(OneDropout, CostsNoPictureWhateverThePathsAndTheClockDoMeanwhile) {
  Random random(GetParam());
  const int from = 72 + static_cast<int>(random.below(48));
  const int until = from + 1 + static_cast<int>(random.below(48));
  const Seconds jump = random.chance(0.3) ? random.between(-9000, 9000) : random.between(-2, 2);
  const int at = kGroup * ((from + static_cast<int>(random.below(until - from))) / kGroup + 1);
  std::vector<Path> paths(2);
  paths[random.below(2)] = {.lost_from = from, .lost_until = until};
  Path& longer = paths[random.chance(0.8) ? 1 : 0];
  longer.delay = random.between(0, random.chance(0.5) ? 4 : 55);
  Studio studio(paths, with_a_jump(kGroup, at, jump), paths[0].delay + 3);
  EXPECT_THAT(lacking_in(studio.finished()), IsEmpty())
      << fmt::format(
             "path {} lacks {} to {}, the clock jumps by {} at {}, and the paths take {} and {}",
             paths[0].lost_until > 0 ? 0 : 1, from, until, jump, at, paths[0].delay, paths[1].delay)
      << studio.describe();
}
INSTANTIATE_TEST_SUITE_P(Trail, OneDropout, testing::Range(0, 24));
// In the first, the dropout is just as long as the jump. The others have the shorter path ahead.
INSTANTIATE_TEST_SUITE_P(RareTrail, OneDropout, testing::Values(389, 393, 411));

}  // namespace
}  // namespace kvod::capture::test
