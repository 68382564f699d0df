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

}  // namespace
}  // namespace kvod::gateway::rtsp
