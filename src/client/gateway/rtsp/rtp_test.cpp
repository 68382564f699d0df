#include "client/gateway/rtsp/rtp.h"

#include <gtest/gtest.h>

namespace kvod::gateway::rtsp {
namespace {

TEST(RtpStream, CutsAtWholeTransportPacketsAndCountsOn) {
  RtpStream stream(0x0A0B0C0D);
  const auto packets = stream.pack(Bytes(9 * 188, 'x'), 1.0);
  ASSERT_EQ(packets.size(), 2);
  EXPECT_EQ(packets[0].size(), 12 + 7 * 188);
  EXPECT_EQ(packets[1], std::string("\x80\x21\x00\x01\x00\x01\x5F\x90\x0A\x0B\x0C\x0D", 12) +
                            std::string(2 * 188, 'x'));
  EXPECT_EQ(stream.next_sequence(), 2);
}

TEST(RtpStream, ReadsHowFarAReceiverHasGot) {
  RtpStream stream(0x0A0B0C0D);
  for (int n = 0; n < 70'000; ++n) stream.pack(Bytes(188), 0);
  const std::string report("\x81\xC9\x00\x07....\x0A\x0B\x0C\x0D......\x00\x05", 20);
  EXPECT_EQ(stream.packets_reported(report), 65'536 + 6);
  EXPECT_FALSE(stream.packets_reported(report.substr(0, 19)));
  EXPECT_FALSE(stream.packets_reported("\x80" + report.substr(1)));
  EXPECT_FALSE(RtpStream(0x0A0B0C0D).packets_reported(report));
}

}  // namespace
}  // namespace kvod::gateway::rtsp
