#include "film/capture/feed/port.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>

#include "base/core/error.h"
#include "base/os/descriptor.h"
#include "base/os/test_support.h"
#include "film/capture/feed/listener.h"
#include "film/capture/feed/socket.h"
#include "film/capture/test_feed.h"

namespace kvod::capture {
namespace {

// An address on loopback that is this process's own, since tests run side by side.
FeedUrl own_url() { return {.address = {0x7F80'0000U + static_cast<unsigned>(getpid()), 5004}}; }

void send(const Bytes& datagram) {
  const os::Descriptor fd(socket(AF_INET, SOCK_DGRAM, 0));
  const Address to = own_url().address;
  const sockaddr_in at{AF_INET, htons(to.port), {htonl(to.ip)}};
  ASSERT_EQ(sendto(fd.get(), datagram.data(), datagram.size(), 0,
                   reinterpret_cast<const sockaddr*>(&at), sizeof at),
            std::ssize(datagram));
}

Bytes next_at(Tap& tap) {
  return tap.next(std::chrono::seconds(60), {}).value_or(FeedDatagram{}).bytes;
}

TEST(Ports, OrdersShareAUnicastPortAndTheLastFreesIt) {
  Ports ports(0);
  Ports another_process(0);
  auto first = std::make_unique<Tap>(ports, own_url());
  auto second = std::make_unique<Tap>(ports, own_url());
  send({1});
  EXPECT_EQ(next_at(*first), Bytes{1});
  first.reset();
  send({2});
  EXPECT_EQ(next_at(*second), Bytes{1});
  EXPECT_EQ(next_at(*second), Bytes{2});
  EXPECT_THROW(Tap(another_process, own_url()), Error);
  second.reset();
  EXPECT_NO_THROW(Tap(another_process, own_url()));
}

TEST(SocketReader, TellsWhenADatagramCameAndNotWhenItWasRead) {
  const Time opened = std::chrono::steady_clock::now();
  const os::Descriptor socket = open_socket(own_url(), 0);
  SocketReader reader(socket, opened);
  Bytes room(1);
  // The kernel begins to stamp a moment after it is first asked to.
  bool is_earlier = false;
  for (int tries = 0; tries < 100 && !is_earlier; ++tries) {
    send({1});
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    const Time read_at = std::chrono::steady_clock::now();
    const Time arrival = reader.read(room).value().arrival;
    EXPECT_GE(arrival, opened);
    is_earlier = arrival < read_at - std::chrono::milliseconds(50);
  }
  EXPECT_TRUE(is_earlier);
}

TEST(Listener, ThatIsHeldUpAcrossTheEndReadsAllOfTheFeedBeforeItLetsGo) {
  constexpr int kSent = 24;
  const test::Feed feed = test::steady_feed(12);
  const os::testing::TemporaryFolder folder;
  Spool spool(folder / "spool", {}, {});
  Ports ports(0);
  std::promise<void> wake;
  Listener listener(ports, own_url(), spool, [woken = wake.get_future().share()] {
    woken.wait();
    return Date();
  });
  for (int number = 0; number < kSent; ++number) send(feed[number].bytes);
  EXPECT_FALSE(listener.may_let_go(false));
  std::this_thread::sleep_for(std::chrono::milliseconds(1200));
  EXPECT_FALSE(listener.may_let_go(false));
  wake.set_value();
  while (!listener.may_let_go(false)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  const auto is_picture = [](const FeedPacket& packet) {
    return packet.coded && !packet.sound_track;
  };
  // The demultiplexer gives up the last two only at the silence.
  EXPECT_GE(std::ranges::count_if(listener.take().packets(), is_picture), kSent - 2);
  EXPECT_FALSE(listener.may_let_go(true));
}

TEST(Listener, ThatIsHeldUpDatesEachPictureAndSilenceByItsArrival) {
  const test::Feed feed = test::steady_feed(12);
  const os::testing::TemporaryFolder folder;
  Spool spool(folder / "spool", {}, {});
  Ports ports(0);
  std::promise<void> wake;
  Listener listener(ports, own_url(), spool, [woken = wake.get_future().share()] {
    woken.wait();
    return Dater::own_date();
  });
  Tap witness(ports, own_url());
  for (const int first : {0, 48}) {
    for (int number = first; number < first + 24; ++number) {
      send(feed[number].bytes);
      next_at(witness);
    }
    std::this_thread::sleep_for(2 * FeedReader::kSilence);
  }
  const Date woken_at = Dater::own_date();
  wake.set_value();
  while (!listener.may_let_go(false)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  const Backlog heard = listener.take();
  std::vector<Date> arrivals;
  for (const FeedPacket& packet : heard.packets()) {
    if (packet.coded && !packet.sound_track) arrivals.push_back(packet.arrival);
  }
  ASSERT_GT(arrivals.size(), 24);
  EXPECT_LT(arrivals.back(), woken_at);
  // Only a silence makes the demultiplexer give up the last picture before the dropout.
  EXPECT_LT(arrivals[23], arrivals.back() - FeedReader::kSilence);
}

TEST(Listener, CorrectsWhatItHeardBeforeItWasToldTheDate) {
  constexpr std::chrono::hours kWrongBy{5};
  const os::testing::TemporaryFolder folder;
  Spool spool(folder / "spool", {}, {});
  Ports ports(0);
  std::atomic<bool> is_told = false;
  const Date before = Dater::own_date() + kWrongBy;
  Listener listener(ports, own_url(), spool, [&] {
    return is_told ? std::optional(Dater::own_date() + kWrongBy) : std::nullopt;
  });
  const test::Feed feed = test::steady_feed(12);
  for (int number = 0; number < 24; ++number) send(feed[number].bytes);
  while (!listener.last_picture()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  is_told = true;
  const Backlog heard = listener.take();
  const auto first = std::ranges::find_if(
      heard.packets(), [](const FeedPacket& packet) { return packet.coded != nullptr; });
  ASSERT_NE(first, heard.packets().end());
  for (const Date date : {first->arrival, listener.last_picture().value()}) {
    EXPECT_LT(std::chrono::abs(date - before), std::chrono::minutes(10));
  }
}

TEST(Listener, SpoolsABacklogThatFitsWhateverElseItsMultiplexHas) {
  constexpr int kSent = 72;
  Bytes padding(100 * test::kPacketBytes, 0xFF);
  for (std::size_t at = 0; at < padding.size(); at += test::kPacketBytes) {
    std::ranges::copy(Bytes{0x47, 0x1F, 0xFF, 0x10}, &padding[at]);
  }
  const test::Feed feed = test::steady_feed(12);
  const os::testing::TemporaryFolder folder;
  {
    Spool spool(folder / "spool", {}, {}, kSent * padding.size() / 4);
    Ports ports(0);
    Listener listener(ports, own_url(), spool, Dater::own_date);
    Tap witness(ports, own_url());  // so that the socket never overflows
    for (int number = 0; number < kSent; ++number) {
      for (const Bytes& datagram : {feed[number].bytes, padding}) {
        send(datagram);
        next_at(witness);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(10));  // for several pieces
    }
    while (!listener.may_let_go(false)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  std::set<std::int64_t> times;
  const auto note = [&](const FeedPacket& packet) {
    if (packet.coded && !packet.sound_track) times.insert(packet.coded->pts);
  };
  Spool(folder / "spool", {}, {}).recall(note, {});
  EXPECT_EQ(times.size(), kSent);
}

TEST(Ports, ATapCountsWhatItsReaderWasTooSlowFor) {
  Ports ports(0);
  Tap tap(ports, own_url());
  const Bytes megabyte(1 << 20);
  for (int count = 0; count < 70; ++count) tap.deliver(0, megabyte, {});
  EXPECT_EQ(tap.dropped(), 6);
}

}  // namespace
}  // namespace kvod::capture
