// What ingest parses for itself in a master.
#include <algorithm>

#include "base/core/error.h"
#include "film/ingest/plan/ladder.h"
#include "film/ingest/read/caption_reader.h"
#include "film/ingest/read/channel_meter.h"
#include "film/ingest/read/cues.h"
#include "film/ingest/read/track_header.h"
#include "film/media/webvtt.h"
#include "mutate.h"
#include "targets.h"

namespace kvod::fuzz {
namespace {

using namespace std::string_literals;

std::string big_endian(std::uint64_t number, int bytes) {
  std::string text;
  while (bytes-- > 0) text += static_cast<char>(number >> 8 * bytes);
  return text;
}

std::string box(const char* kind, const std::string& body) {
  return big_endian(8 + body.size(), 4) + kind + body;
}

std::string mp4(const char* handler, std::size_t fields, const std::string& extension) {
  const std::string entry = box("any ", std::string(fields, '\0') + extension);
  const std::string media = box("hdlr", big_endian(0, 8) + handler) +
                            box("minf", box("stbl", box("stsd", big_endian(1, 8) + entry)));
  return box("moov",
             box("trak", box("tkhd", big_endian(0, 8) + big_endian(1, 8)) + box("mdia", media)));
}

std::string ebml(const std::string& id, const std::string& body) {
  return id + big_endian(0x80 | body.size(), 1) + body;
}

Bytes mutated(Dice& dice, const std::string& sample) {
  Bytes bytes(sample.begin(), sample.end());
  do {
    mutate_bytes(dice, bytes);
  } while (dice.one_in(2));
  return bytes;
}

}  // namespace

bool master_header(Dice& dice) {
  const std::string fraction = big_endian(64, 4) + big_endian(1, 4);
  const std::string video = ebml("\xB0", "\x40") + ebml("\xBA", "\x40") + ebml("T\xBB", "\2") +
                            ebml("vp", ebml("vu", big_endian(0x42B40000, 4)));
  const std::string track = ebml("\xAE", ebml("\x83", "\1") + ebml("\xE0", video));
  const std::array samples{
      mp4("vide", 78, box("clap", fraction + fraction + fraction + fraction)),
      mp4("soun", 28,
          box("chan", big_endian(0, 8) + big_endian(1, 8) + big_endian(3, 4) + std::string(16, 0))),
      ebml(big_endian(0x18538067, 4), ebml(big_endian(0x1654AE6B, 4), track)),
      big_endian(0x060E2B3402530101, 8) + big_endian(0x0D01010101012800, 8) + "\x81\x10" +
          big_endian(0x3209000400000040, 8) + big_endian(0x3208000400000040, 8),
      "Exif\0\0MM\0*\0\0\0\10\0\1\1\x12\0\3\0\0\0\1\0\6\0\0"s};
  const Bytes bytes = mutated(dice, dice.pick(samples));
  std::size_t reads = 0;
  const ingest::Contents file{bytes.size(), [&](std::uint64_t offset, std::size_t count) {
                                ensure(offset + count <= bytes.size(), "a read is within the file");
                                ++reads;
                                const ByteView part = ByteView(bytes).subspan(offset, count);
                                return Bytes(part.begin(), part.end());
                              }};
  bool says_something = ingest::Turn::by_exif(bytes) != ingest::Turn();
  for (const ingest::TrackHeader& header :
       {ingest::read_mp4_track(file, 1), ingest::read_matroska_picture(file, 0),
        ingest::read_mxf_picture(file)}) {
    ensure(header.shape.value_or(1) > 0 && header.speakers.size() <= 64, "a header is usable");
    says_something |= header.shown.crops(4096, 4096) || !header.speakers.empty();
  }
  ensure(reads < 100 + 50 * bytes.size(), "a header costs no more than its size");
  for (const AVCodecID codec : {AV_CODEC_ID_MP2, AV_CODEC_ID_AC3, AV_CODEC_ID_AAC}) {
    std::ignore = ingest::is_dual_mono(codec, ByteView(bytes).last(dice.below(bytes.size() + 1)));
  }
  return says_something;
}

bool closed_captions(Dice& dice) {
  const Bytes constructs = mutated(
      dice, "\xFC\x14\x20\xFC\x14\x70\xFCHi\xFC\x14\x2F\xFD\x1D\x25\xFD<>\xFF\2\x21\xFEx\0"s);
  ingest::CaptionReader reader;
  ingest::Stamps pictures{{0, 1}};
  for (std::size_t at = 0; at + 3 <= constructs.size(); at += 3) {
    reader.add(pictures.size(), ByteView(constructs).subspan(at, 3));
    pictures.push_back({pictures.back().end(), 1});
  }
  const Seconds length = pictures.back().end();
  const std::string webvtt = ingest::to_webvtt(
      ingest::cues_of_captions(reader.keystrokes(dice.one_in(2) ? 0 : 3), pictures), length);
  ensure("WEBVTT\n" + media::cues_between(webvtt, 0, length) == webvtt, "every cue is served");
  std::string damaged = webvtt;
  mutate_text(dice, damaged);
  ensure(media::cues_between(damaged, 2, 6).size() <= damaged.size(), "no cue is made up");
  return webvtt != "WEBVTT\n";
}

bool ladder_option(Dice& dice) try {
  std::string text = "720p:2200";
  while (dice.one_in(2)) text += fmt::format(",{}p:{}", 2 * dice.below(600), dice.below(6000));
  while (dice.one_in(2)) mutate_text(dice, text);
  const store::Ladder ladder = ingest::parse_ladder(text);
  ensure(ladder.size() <= Title::kMostRenditions, "a ladder fits its datagrams");
  std::uint64_t above_kbps = UINT64_MAX;
  for (const auto [lines, kbps] : ladder) {
    ensure(lines > 0 && lines <= 1080 && kbps > 0 && kbps < std::exchange(above_kbps, kbps),
           "a ladder descends from HD");
  }
  return true;
} catch (const UsageError&) {
  return false;
}

}  // namespace kvod::fuzz
