#include "client/gateway/hls/counters.h"

#include <gtest/gtest.h>

#include <map>

#include "film/media/ts/packet.h"

namespace kvod::gateway::hls {
namespace {

namespace ts = media::ts;

// By stream. Expects each stream's counter to go from 0 to 15, some number of times.
std::map<ts::Pid, Bytes> payloads_of(ByteView packets) {
  std::map<ts::Pid, Bytes> payloads;
  std::map<ts::Pid, int> counts;
  for (; !packets.empty(); packets = packets.subspan(ts::kPacketBytes)) {
    const ByteView packet = packets.first(ts::kPacketBytes);
    const ts::Pid pid = ts::pid_of(packet);
    EXPECT_EQ(packet[3] & 15, counts[pid]++ % 16);
    const ByteView payload = packet.subspan(ts::kHeaderBytes + ts::adaptation_bytes(packet));
    payloads[pid].insert(payloads[pid].end(), payload.begin(), payload.end());
  }
  for (const auto& [pid, count] : counts) EXPECT_EQ(count % 16, 0) << pid;
  return payloads;
}

TEST(Counters, EndWhereTheNextBlocksBeginAndTheBytesStayTheSame) {
  for (int count = 1; count <= 40; ++count) {
    Bytes packets;
    std::map<ts::Pid, Bytes> sent;
    for (int number = 0; number < count; ++number) {
      const ts::Pid pid = 256 + number % 3 / 2;
      Bytes packet(ts::kPacketBytes, number);
      ts::write_header(packet.data(), pid, ts::kHasPayload);
      sent[pid].insert(sent[pid].end(), packet.begin() + ts::kHeaderBytes, packet.end());
      packets.insert(packets.end(), packet.begin(), packet.end());
    }
    EXPECT_EQ(payloads_of(round_off_counters(packets)), sent) << count;
  }
}

}  // namespace
}  // namespace kvod::gateway::hls
