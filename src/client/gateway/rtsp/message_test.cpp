#include "client/gateway/rtsp/message.h"

#include <gtest/gtest.h>

#include "base/core/random.h"

namespace kvod::gateway::rtsp {
namespace {

const std::string kPlay =
    "PLAY rtsp://host/film RTSP/1.0\r\ncseq:7\r\nRange: npt=1:02:03.5-\r\nScale: -8.0\r\n"
    "Transport: RTP/AVP;multicast, RTP/AVP;unicast;client_port=5000-5001\r\n"
    "Content-Length: 12\r\n\r\n";

TEST(Request, ReadsWhatAPlayerSends) {
  const Request request = Request::parse(kPlay).value();
  EXPECT_EQ(request.method, "PLAY");
  EXPECT_EQ(request.sequence, 7);
  EXPECT_EQ(request.body_bytes, 12);
  EXPECT_EQ(Range::parse(*request.header("range"))->from, 3723.5);
  EXPECT_EQ(parse_scale(*request.header("scale")), -8);
  EXPECT_EQ(Transport::parse(*request.header("transport")), (Transport{false, 5000, 5001}));
}

TEST(Request, ReadsFoldedAndRepeatedHeadersAndBareLineFeeds) {
  const std::string head =
      "SETUP * RTSP/1.0\nCSeq: 1\nTransport: RTP/AVP;unicast;\r\n  client_port=4588-4589\n"
      "Transport: RTP/AVP;multicast\n\n";
  EXPECT_EQ(Transport::parse(Request::parse(head).value().header("transport").value()),
            (Transport{false, 4588, 4589}));
}

TEST(Request, RefusesOtherProtocolsAndHugeBodies) {
  EXPECT_FALSE(Request::parse("GET / HTTP/1.1\r\nCSeq: 1\r\n\r\n"));
  EXPECT_FALSE(Request::parse("PLAY * RTSP/1.0\r\n\r\n"));
  EXPECT_FALSE(Request::parse("PLAY * RTSP/1.0\r\nCSeq: 1\r\nContent-Length: 99999999\r\n\r\n"));
}

TEST(Range, TakesOnlyPlayTime) {
  EXPECT_FALSE(Range::parse("npt=now-").value().from);
  EXPECT_EQ(Range::parse("npt=10-20").value().from, 10);
  EXPECT_FALSE(Range::parse("clock=19961108T142300Z-"));
  EXPECT_FALSE(Range::parse("npt=nan-"));
}

TEST(Scale, BecomesTheNearestSpeedOnOffer) {
  EXPECT_EQ(parse_scale("0.5"), 1);
  EXPECT_EQ(parse_scale("-1"), -2);
  EXPECT_EQ(parse_scale("1000"), 32);
  EXPECT_FALSE(parse_scale("0"));
}

TEST(Transport, TakesChannelsAndRefusesImpossiblePorts) {
  EXPECT_EQ(Transport::parse("RTP/AVP/TCP;unicast;interleaved=2-3"), (Transport{true, 2, 3}));
  EXPECT_FALSE(Transport::parse("RTP/AVP/TCP;interleaved=255"));
  EXPECT_FALSE(Transport::parse("RTP/AVP;unicast;client_port=70000-70001"));
  EXPECT_FALSE(Transport::parse("RTP/AVP;unicast"));
}

TEST(Request, MutationsStayWithinTheLimits) {
  Random random(1);
  int parsed = 0;
  for (int round = 0; round < 20'000; ++round) {
    std::string text = kPlay;
    for (int n = 0; n < 3; ++n) text[random.below(text.size())] = kPlay[random.below(kPlay.size())];
    const auto request = Request::parse(text);
    if (!request) continue;
    ++parsed;
    ASSERT_LE(request->body_bytes, kMaxRequestBytes);
    for (const auto& [name, value] : request->headers) {
      ASSERT_GE(Range::parse(value).value_or(Range{}).from.value_or(0), 0);
      ASSERT_LE(std::abs(parse_scale(value).value_or(1)), 32);
      const Transport transport = Transport::parse(value).value_or(Transport{});
      ASSERT_TRUE(!transport.interleaved || transport.rtcp < 256);
    }
  }
  EXPECT_GT(parsed, 1000);
}

}  // namespace
}  // namespace kvod::gateway::rtsp
