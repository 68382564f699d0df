// Which transport packets and datagrams are copies, and where some have been lost.

#include "film/capture/feed/continuity.h"

#include <gtest/gtest.h>

#include "base/core/random.h"
#include "film/capture/feed/copy_filter.h"
#include "film/media/ts/packet.h"

namespace kvod::capture {
namespace {

using media::ts::kPacketBytes;

TEST(Continuity, PassesFillerThoughItRepeatsItself) {
  Continuity continuity;
  Bytes sent;
  Bytes passed;
  for (int number = 0; number < 100; ++number) {
    Bytes packet(kPacketBytes, 0);
    packet[3] = 0x10 | number % 16;
    packet.back() = number == 99 ? 1 : 0;
    sent.insert(sent.end(), packet.begin(), packet.end());
    continuity.pass(packet, 0, passed);
  }
  EXPECT_EQ(passed, sent);
}

// Two pictures, each of data and then filler.
std::vector<Bytes> padded_pictures(int data, int filler) {
  std::vector<Bytes> packets;
  for (int number = 0; number <= 2 * (data + filler); ++number) {
    const int place = number % (data + filler);
    Bytes& packet = packets.emplace_back(kPacketBytes, 0xFF);
    packet[1] = place == 0 ? 0x40 : 0;
    packet[3] = 0x10 | number % 16;
    if (place < data) packet.back() = number;
  }
  return packets;
}

std::pair<Bytes, Loss> pass_all(const std::vector<Bytes>& packets) {
  Continuity continuity;
  Bytes passed;
  for (const Bytes& packet : packets) continuity.pass(packet, 0, passed);
  return {passed, continuity.loss_at(std::ssize(passed))};
}

TEST(Continuity, NotesALossThatFillerFollows) {
  for (int filler = 20; filler < 60; ++filler) {
    for (int lost = 1; lost < 15; ++lost) {
      std::vector<Bytes> packets = padded_pictures(10, filler);
      const auto last_data = packets.begin() + filler + 19;
      packets.erase(last_data, last_data + lost);
      ASSERT_NE(pass_all(packets).second, Loss::kNone) << filler << " " << lost;
    }
  }
}

TEST(Continuity, TakesNoLossFromALeapThatAPacketWithNoPayloadDeclares) {
  std::vector<Bytes> packets = padded_pictures(10, 0);
  packets.erase(packets.begin() + 6, packets.begin() + 10);
  EXPECT_NE(pass_all(packets).second, Loss::kNone);
  std::ranges::copy(Bytes{0x29, 183, 0x80}, &packets[5][3]);
  EXPECT_EQ(pass_all(packets).second, Loss::kNone);
}

TEST(Continuity, TakesNoLossFromACopyThatEndsWithAPicturesData) {
  const std::vector<Bytes> sent = padded_pictures(5, 60);
  std::vector<Bytes> packets = sent;
  packets.insert(packets.begin() + 70, &sent[63], &sent[70]);
  EXPECT_TRUE(pass_all(packets) == pass_all(sent));
}

TEST(Continuity, DropsACopyThatComesAmidFiller) {
  const std::vector<Bytes> sent = padded_pictures(5, 60);
  for (int first = 59; first < 70; ++first) {
    for (int delay = 14; delay < 50; ++delay) {
      std::vector<Bytes> packets = sent;
      packets.insert(packets.begin() + first + delay, &sent[first], &sent[first + 7]);
      ASSERT_TRUE(pass_all(packets) == pass_all(sent)) << first << " " << delay;
    }
  }
}

// Pictures of many sizes with timestamps, each padded to the same rate, in datagrams.
std::vector<Bytes> datagrams_of_constant_rate() {
  Random random(1);
  std::vector<Bytes> datagrams;
  for (int picture = 0, number = 0; picture < 600; ++picture) {
    const int data = 1 + static_cast<int>(random.next() % 12);
    for (int place = 0; place < (picture < 599 ? 23 : 1); ++place, ++number) {
      Bytes packet{0x47, 0x01, 0, static_cast<std::uint8_t>(0x10 | number % 16)};
      if (place == 0) {
        packet[1] |= 0x40;
        std::ranges::copy(Bytes{0, 0, 1, 0xE0, 0, 0, 0x80, 0x80}, std::back_inserter(packet));
      }
      while (packet.size() < kPacketBytes) {
        packet.push_back(place < data ? random.next() % 0xFF : 0xFF);
      }
      if (number % 7 == 0) datagrams.emplace_back();
      std::ranges::copy(packet, std::back_inserter(datagrams.back()));
    }
  }
  return datagrams;
}

Bytes data_that_passes(const std::vector<Bytes>& datagrams) {
  CopyFilter copies;
  Continuity continuity;
  Bytes passed;
  for (const ByteView datagram : datagrams) {
    if (copies.is_copy(datagram)) continue;
    for (std::size_t at = 0; at < datagram.size(); at += kPacketBytes) {
      continuity.pass(datagram.subspan(at, kPacketBytes), 0, passed);
    }
  }
  Bytes data;
  for (auto packet = passed.begin(); packet != passed.end(); packet += kPacketBytes) {
    if (packet[kPacketBytes - 1] != 0xFF) data.insert(data.end(), packet, packet + kPacketBytes);
  }
  return data;
}

TEST(CopyFilter, LeavesEachPictureWholeAndSingleThoughEveryDatagramComesTwice) {
  const std::vector<Bytes> sent = datagrams_of_constant_rate();
  for (std::size_t delay = 0; delay < 30; ++delay) {
    std::vector<Bytes> heard;
    for (std::size_t number = 0; number < sent.size(); ++number) {
      heard.push_back(sent[number]);
      if (number >= delay) heard.push_back(sent[number - delay]);
    }
    EXPECT_TRUE(data_that_passes(heard) == data_that_passes(sent)) << delay;
  }
}

TEST(CopyFilter, PassesAllOfAFeedThatHasNoCopiesHoweverItIsCut) {
  Bytes feed;
  for (const Bytes& datagram : datagrams_of_constant_rate()) {
    std::ranges::copy(datagram, std::back_inserter(feed));
  }
  for (const std::size_t size : {50, 188, 200, 1316, 1472, 16 * 188}) {
    CopyFilter copies;
    for (std::size_t at = 0; at + size <= feed.size(); at += size) {
      ASSERT_FALSE(copies.is_copy(ByteView(feed).subspan(at, size))) << size << " at " << at;
    }
  }
}

}  // namespace
}  // namespace kvod::capture
