#include "client/playout/conditioner.h"

#include <array>

#include "film/media/ts/muxer.h"

namespace kvod::playout {
namespace {

namespace ts = media::ts;

constexpr ts::Ticks kTablesEvery = ts::kTicksPerSecond * 2 / 5;
constexpr ts::Ticks kReferenceWraps = ts::Ticks{1} << 33;

// The adaptation field follows the header: its length, its flags, and then any clock reference.
constexpr std::size_t kFlags = ts::kHeaderBytes + 1;
constexpr std::size_t kReference = kFlags + 1;
constexpr std::uint8_t kDiscontinuity = 0x80;
constexpr std::uint8_t kHasReference = 0x10;

bool has_reference(ByteView packet) {
  return ts::adaptation_bytes(packet) > 1 && (packet[kFlags] & kHasReference) != 0;
}

}  // namespace

void Conditioner::add(ByteView packets) {
  // The muxer writes its tables, from the association table on, just before a key frame.
  const std::uint8_t* tables = nullptr;
  for (; !packets.empty(); packets = packets.subspan(ts::kPacketBytes)) {
    const ByteView packet = packets.first(ts::kPacketBytes);
    if (ts::pid_of(packet) == ts::kAssociationPid) tables = packet.data();
    write(packet);
    if (tables != nullptr && has_reference(packet)) {
      tables_.assign(std::exchange(tables, nullptr), packet.data());
      tables_at_ = *reference_;
    }
  }
}

void Conditioner::mark(Seconds clock) {
  const ts::Ticks reference = (ts::to_ticks(clock) + ts::Muxer::kDelay / 2) % kReferenceWraps;
  if (!reference_) return;
  // Hidden pictures may have taken the reference a few ticks beyond the clock.
  if (reference > *reference_ || reference < *reference_ - kTablesEvery) {
    Bytes packet(ts::kPacketBytes, 0xFF);
    ts::write_header(packet.data(), clock_pid_, ts::kHasAdaptation);
    packet[ts::kHeaderBytes] = ts::kPacketBytes - kFlags;
    packet[kFlags] = kHasReference;
    boost::endian::store_big_u48(&packet[kReference], reference << 15 | 0x7E00);
    write(packet);
  }
  if (std::abs(reference - tables_at_) < kTablesEvery) return;
  tables_at_ = reference;
  for (std::size_t at = 0; at < tables_.size(); at += ts::kPacketBytes) {
    write(ByteView(tables_).subspan(at, ts::kPacketBytes));
  }
}

void Conditioner::break_clock() {
  broken_ |= reference_.has_value();
  reference_.reset();
}

void Conditioner::end_sequence(VideoCodec codec) {
  if (!reference_) return;
  // A PES packet with no timestamp, and in it the codec's "end of sequence".
  const Bytes end = codec == VideoCodec::kHevc
                        ? Bytes{0, 0, 1, 0xE0, 0, 8, 0x80, 0, 0, 0, 0, 1, 0x48, 1}
                        : Bytes{0, 0, 1, 0xE0, 0, 7, 0x80, 0, 0, 0, 0, 1, 0x0A};
  Bytes packet(ts::kPacketBytes, 0xFF);
  ts::write_header(packet.data(), ts::kUnitStart | clock_pid_,
                   ts::kHasAdaptation | ts::kHasPayload);
  packet[ts::kHeaderBytes] = ts::kPacketBytes - kFlags - end.size();
  packet[kFlags] = 0;
  std::ranges::copy(end, packet.end() - std::ssize(end));
  write(packet);
}

void Conditioner::write(ByteView packet) {
  std::uint8_t* copy = &*written_.insert(written_.end(), packet.begin(), packet.end());
  std::uint8_t& counter = counters_.try_emplace(ts::pid_of(packet), 15).first->second;
  if ((packet[3] & ts::kHasPayload) != 0) counter = (counter + 1) % 16;
  copy[3] = (packet[3] & 0xF0) | counter;
  if (!has_reference(packet)) return;
  clock_pid_ = ts::pid_of(packet);
  reference_ = boost::endian::load_big_u48(&packet[kReference]) >> 15;
  if (std::exchange(broken_, false)) copy[kFlags] |= kDiscontinuity;
}

}  // namespace kvod::playout
