#include "client/gateway/hls/counters.h"

#include <algorithm>
#include <map>

#include "film/media/ts/packet.h"

namespace kvod::gateway::hls {
namespace {

namespace ts = media::ts;

constexpr std::size_t kCounters = 16;
constexpr std::size_t kLongestPesHeader = 19;  // which stays in one packet

// The adaptation field grows by stuffing, until the payload fills the rest (ISO/IEC 13818-1,
// 2.4.3.4). `adaptation` is without the byte that gives its length.
void write_packet(Bytes& out, ts::Pid pid, std::size_t counter, ByteView adaptation,
                  ByteView payload) {
  out.resize(out.size() + ts::kPacketBytes, 0xFF);
  const std::span packet = std::span(out).last(ts::kPacketBytes);
  const std::size_t spare = ts::kPacketBytes - ts::kHeaderBytes - payload.size();
  ts::write_header(packet.data(), pid,
                   ts::kHasPayload | (spare > 0 ? ts::kHasAdaptation : 0) | counter % kCounters);
  if (spare > 0) packet[ts::kHeaderBytes] = spare - 1;
  if (spare > 1) packet[ts::kHeaderBytes + 1] = 0;
  std::ranges::copy(adaptation, &packet[ts::kHeaderBytes + 1]);
  std::ranges::copy(payload, packet.last(payload.size()).begin());
}

}  // namespace

Bytes round_off_counters(ByteView packets) {
  struct Stream {
    std::size_t packets = 0;  // in all, so far as is known
    std::size_t written = 0;
  };
  std::map<ts::Pid, Stream> streams;
  for (std::size_t at = 0; at < packets.size(); at += ts::kPacketBytes) {
    if ((packets[at + 3] & ts::kHasPayload) != 0) ++streams[ts::pid_at(&packets[at + 1])].packets;
  }
  Bytes out;
  out.reserve(packets.size() + streams.size() * kCounters * ts::kPacketBytes);
  for (; !packets.empty(); packets = packets.subspan(ts::kPacketBytes)) {
    const ByteView packet = packets.first(ts::kPacketBytes);
    const ts::Pid pid = ts::pid_of(packet);
    Stream& stream = streams[pid];
    if ((packet[3] & ts::kHasPayload) == 0) {
      out.insert(out.end(), packet.begin(), packet.end());
      out[out.size() - ts::kPacketBytes + 3] =
          ts::kHasAdaptation | (stream.written - 1) % kCounters;
      continue;
    }
    const std::size_t head =
        std::min(ts::kHeaderBytes + ts::adaptation_bytes(packet), packet.size());
    const ByteView adaptation = packet.first(head).subspan(std::min(head, ts::kHeaderBytes + 1));
    const ByteView payload = packet.subspan(head);
    const std::size_t split_off = std::min(
        -stream.packets % kCounters, payload.size() - std::min(payload.size(), kLongestPesHeader));
    stream.packets += split_off;
    write_packet(out, pid | (packet[1] << 8 & ts::kUnitStart), stream.written++, adaptation,
                 payload.first(payload.size() - split_off));
    for (const std::uint8_t& byte : payload.last(split_off)) {
      write_packet(out, pid, stream.written++, {}, {&byte, 1});
    }
  }
  return out;
}

}  // namespace kvod::gateway::hls
