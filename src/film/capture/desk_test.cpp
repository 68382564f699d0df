#include "film/capture/desk.h"

#include <gmock/gmock.h>

#include "base/core/random.h"
#include "film/capture/feed/rtp.h"
#include "film/capture/feed/url.h"
#include "film/capture/turn.h"

namespace kvod::capture {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

const Date kNow = to_date(1'800'000'000);
const Recorders kRecorders{{0, {0x0A000001}}, {1, {0x0A000002}}, {2, {0x0A000003}}};

std::vector<std::uint32_t> recorders_of(const Order& order) {
  std::vector<std::uint32_t> ids;
  for (const Order::Feed& feed : order.feeds()) ids.push_back(feed.recorder());
  return ids;
}

TEST(Desk, GivesAGroupToRecordersInTwoSitesThoughOneIsBusier) {
  const Recorders recorders{{0, {1, "north"}}, {1, {2, "north"}}, {2, {3, "south"}}};
  const std::vector first{draft_order({{"udp://239.1.1.1:5000"}, "a"}, recorders, {}, kNow)};
  EXPECT_THAT(recorders_of(first[0]), testing::ElementsAre(0, 2));
  EXPECT_THAT(recorders_of(draft_order({{"udp://239.1.1.1:5000"}, "b"}, recorders, first, kNow)),
              testing::ElementsAre(1, 2));
}

TEST(Desk, GivesAGroupToTheTwoLeastBusyRecorders) {
  const std::vector first{draft_order({{"udp://239.1.1.1:5000"}, "a"}, kRecorders, {}, kNow)};
  EXPECT_THAT(recorders_of(first[0]), testing::ElementsAre(0, 1));
  EXPECT_THAT(recorders_of(draft_order({{"udp://239.1.1.1:5000"}, "b"}, kRecorders, first, kNow)),
              testing::ElementsAre(2, 0));
}

TEST(Order, AnyTwoCopiesMergeIntoTheLater) {
  std::vector copies{draft_order({{"udp://239.1.1.1:5000"}, "a"}, kRecorders, {}, kNow)};
  const auto next = [&]() -> Order& { return copies.emplace_back(Order(copies.back())); };
  const std::int64_t until = copies[0].until_ms();
  next().mutable_format()->set_width(640);
  next().set_until_ms(until + 60'000);
  Order& stopped = next();
  stopped.set_until_ms(until - 60'000);
  stopped.set_stopped(true);
  next().add_final_ids(7);
  next().set_finished_ms(until);
  for (std::size_t one = 0; one < copies.size(); ++one) {
    for (std::size_t other = 0; other < copies.size(); ++other) {
      Order merged = copies[one];
      merge(copies[other], merged);
      EXPECT_EQ(merged.SerializeAsString(), copies[std::max(one, other)].SerializeAsString());
    }
  }
}

TEST(Desk, GivesEachUnicastFeedToTheRecorderAtItsAddress) {
  const Wish wish{{"udp://10.0.0.3:5000", "rtp://10.0.0.2:5000"}, "a"};
  EXPECT_THAT(recorders_of(draft_order(wish, kRecorders, {}, kNow)), testing::ElementsAre(2, 1));
}

TEST(Desk, RefusesWhatCouldNotBeRecordedSafely) {
  const Wish unicast{{"udp://10.0.0.1:5000", "udp://10.0.0.2:5000"}, "a"};
  std::vector others{draft_order(unicast, kRecorders, {}, kNow)};
  others[0].set_id(1);
  const auto refuses = [&](const Wish& wish, const char* words) {
    EXPECT_THAT([&] { draft_order(wish, kRecorders, others, kNow); },
                ThrowsMessage<Error>(HasSubstr(words)));
  };
  refuses({{"udp://10.0.0.1:6000"}, "b"}, "a URL for each of 2 recorders");
  refuses({{"udp://239.1.1.1:5000"}, "a"}, "an order for \"a\" already");
  refuses({unicast.urls, "b"}, "is recorded from udp://10.0.0.1:5000");
  refuses({.urls = {"udp://239.1.1.1:5000"}, .name = "b", .until = kNow}, "would have ended");
  refuses({{"udp://10.0.0.1:6000", "udp://10.0.0.1:6000"}, "b"}, "only one recorder can listen");
  refuses({{"udp://0.0.0.0:5000", "udp://0.0.0.0:5000"}, "b"}, "give the same address");
  refuses({{"http://239.1.1.1:5000"}, "b"}, "is no feed such as");
}

TEST(FeedUrl, NamesAGroupItsSourceAndAnInterface) {
  const FeedUrl url = FeedUrl::parse("rtp://10.0.0.9@232.1.1.1:5000?localaddr=10.2.0.7");
  EXPECT_EQ(std::tuple(url.is_rtp, url.source, url.address, url.interface),
            std::tuple(true, 0x0A000009, Address{0xE8010101, 5000}, 0x0A020007));
  EXPECT_EQ(FeedUrl::parse("udp://@239.1.1.1:1").source, 0);
}

TEST(FeedUrl, IsReadOrRefusedWhateverItsBytes) {
  Random random(1);
  int refused = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string text = "rtp://10.0.0.9@232.1.1.1:65000?localaddr=10.2.0.7";
    text[random.below(text.size())] = "0159.:@?x"[random.below(10)];
    try {
      EXPECT_NE(FeedUrl::parse(text).address.port, 0);
    } catch (const UsageError&) {
      ++refused;
    }
  }
  EXPECT_THAT(refused, testing::AllOf(testing::Gt(1000), testing::Lt(4800)));
}

TEST(Rtp, ThePayloadLiesBetweenEveryKindOfHeaderAndThePadding) {
  Bytes datagram{0xB1, 33, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 0, 0, 0, 1, 2, 2, 2, 2};
  datagram.insert(datagram.end(), {0x47, 9, 0, 2});
  const ByteView payload = rtp_payload(datagram);
  EXPECT_EQ(Bytes(payload.begin(), payload.end()), (Bytes{0x47, 9}));

  Random random(1);
  for (int round = 0; round < 20'000; ++round) {
    Bytes wild(random.below(80));
    for (std::uint8_t& byte : wild) byte = random.next() >> (56 + random.below(8));
    if (!wild.empty()) wild[0] = 0x80 | random.below(64);
    const ByteView part = rtp_payload(wild);
    EXPECT_TRUE(part.empty() || (part.data() >= wild.data() + 12 &&
                                 part.data() + part.size() <= wild.data() + wild.size()));
  }
}

// A box at the edge needs a block 3.5 s after its end.
constexpr Seconds kEncoding = 0.35;

TEST(Turn, AWholeBlockGoesBeforeAFlawedOneAndBothInTime) {
  const Turn standby{};
  const Turn writer_without_feed{.wrote_the_last = true, .own = Heard::kPart};
  for (const Seconds ready_at : {0.2, Turn::kPatience, 60.0}) {
    EXPECT_LT(standby.comes_at(ready_at) + kEncoding, writer_without_feed.comes_at(ready_at));
  }
  constexpr Seconds kStalls = Timeline::kTimeToStore + Timeline::kLiveLead;
  EXPECT_LT(Turn{.own = Heard::kPart}.comes_at(Turn::kPatience) + kEncoding, kStalls);
  EXPECT_LT(standby.comes_at(Turn::kPatienceForSound) + kEncoding, kStalls);
}

TEST(Turn, AWriterThatHearsNothingGoesAfterAStandbyThatHearsAnythingAndInTime) {
  for (const Heard last : {Heard::kNothing, Heard::kPart, Heard::kAll}) {
    const Seconds slate_at = Turn{true, last, Heard::kNothing}.comes_at(Turn::kPatience);
    EXPECT_LT(slate_at + kEncoding, Timeline::kTimeToStore + Timeline::kLiveLead);
    for (const Heard own : {Heard::kPart, Heard::kAll}) {
      const Turn standby{false, last, own};
      EXPECT_LT(standby.comes_at(Turn::kPatience) + kEncoding, slate_at);
    }
  }
}

}  // namespace
}  // namespace kvod::capture
