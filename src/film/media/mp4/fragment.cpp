#include <algorithm>

#include "film/media/mp4/box_writer.h"
#include "film/media/mp4/encryptor.h"

namespace kvod::media::mp4 {
namespace {

// The samples of a fragment, as its mdat box holds them.
struct Payload {
  Bytes bytes;
  std::vector<std::size_t> sizes;
  std::vector<Bytes> encryption;  // of each, unless they are clear
};

// ISO/IEC 14496-3, 1.A.3.2.
ByteView without_adts_header(ByteView frame) {
  const bool has_checksum = frame.size() > 1 && (frame[1] & 1) == 0;
  return frame.subspan(std::min<std::size_t>(has_checksum ? 9 : 7, frame.size()));
}

Payload payload_of(const Track& track, std::span<const Sample> samples) {
  constexpr std::size_t kUsualGrowth = 16;  // of a sample, as lengths replace its start codes
  Payload payload;
  std::size_t room = 0;
  for (const Sample& sample : samples) room += sample.bytes.size() + kUsualGrowth;
  payload.bytes.reserve(room);
  BoxWriter out(payload.bytes);
  const auto encryptor = track.key != nullptr ? std::make_unique<Encryptor>(track) : nullptr;
  for (const Sample& sample : samples) {
    const std::size_t start = payload.bytes.size();
    if (track.is_picture()) {
      for (const ByteView unit : split_units(sample.bytes)) {
        out.number(Encryptor::kLengthBytes, unit.size());
        out.bytes(unit);
      }
    } else {
      out.bytes(track.codec == AV_CODEC_ID_AAC ? without_adts_header(sample.bytes) : sample.bytes);
    }
    const std::span written = std::span(payload.bytes).subspan(start);
    payload.sizes.push_back(written.size());
    if (encryptor) payload.encryption.push_back(encryptor->encrypt(written));
  }
  return payload;
}

// Returns where the offset of the samples belongs.
std::size_t write_run(Bytes& bytes, std::span<const Sample> samples, const Payload& payload) {
  constexpr std::uint32_t kHasEveryField = 0xF01;
  constexpr std::uint32_t kDependsOnNothing = 0x0200'0000;
  constexpr std::uint32_t kDependsOnOthers = 0x0101'0000;
  BoxWriter out(bytes);
  std::size_t offset_at = 0;
  out.full_box("trun", 1, kHasEveryField, [&] {
    out.number(4, samples.size());
    offset_at = bytes.size();
    out.number(4, 0);
    for (std::size_t each = 0; each < samples.size(); ++each) {
      out.number(4, samples[each].duration);
      out.number(4, payload.sizes[each]);
      out.number(4, samples[each].is_key ? kDependsOnNothing : kDependsOnOthers);
      out.number(4, samples[each].shown_later);
    }
  });
  return offset_at;
}

// Most players read senc. The rest find the same entries by saiz and saio, which cannot describe
// empty ones, or that of a picture with over 40 slices.
void write_encryption(Bytes& bytes, const std::vector<Bytes>& entries, bool has_subsamples) {
  BoxWriter out(bytes);
  std::size_t entries_at = 0;
  out.full_box("senc", 0, has_subsamples ? 2 : 0, [&] {
    out.number(4, entries.size());
    entries_at = bytes.size();
    for (const Bytes& entry : entries) out.bytes(entry);
  });
  const auto fits = [](const Bytes& entry) { return !entry.empty() && entry.size() <= UINT8_MAX; };
  if (!std::ranges::all_of(entries, fits)) return;
  out.full_box("saiz", 0, 0, [&] {
    out.number(1, 0);  // they have no common size
    out.number(4, entries.size());
    for (const Bytes& entry : entries) out.number(1, entry.size());
  });
  out.full_box("saio", 0, 0, [&] {
    out.number(4, 1);
    out.number(4, entries_at);
  });
}

}  // namespace

Bytes write_fragment(const Track& track, std::uint32_t number, std::int64_t start,
                     std::span<const Sample> samples) {
  constexpr std::uint32_t kOffsetsAreFromMoof = 0x2'0000;
  constexpr std::size_t kBoxHeaderBytes = 8;
  const Payload payload = payload_of(track, samples);
  Bytes bytes;
  BoxWriter out(bytes);
  std::size_t offset_at = 0;
  out.box("moof", [&] {
    out.full_box("mfhd", 0, 0, [&] { out.number(4, number); });
    out.box("traf", [&] {
      out.full_box("tfhd", 0, kOffsetsAreFromMoof, [&] { out.number(4, 1); });
      out.full_box("tfdt", 1, 0, [&] { out.number(8, start); });
      offset_at = write_run(bytes, samples, payload);
      if (!payload.encryption.empty()) {
        write_encryption(bytes, payload.encryption, track.is_picture());
      }
    });
  });
  boost::endian::store_big_u32(&bytes[offset_at], bytes.size() + kBoxHeaderBytes);
  bytes.reserve(bytes.size() + kBoxHeaderBytes + payload.bytes.size());
  out.box("mdat", [&] { out.bytes(payload.bytes); });
  return bytes;
}

}  // namespace kvod::media::mp4
