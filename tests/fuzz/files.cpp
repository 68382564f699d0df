#include <xxhash.h>

#include <boost/endian/conversion.hpp>
#include <fstream>

#include "base/core/error.h"
#include "client/gateway/hls/cmaf.h"
#include "client/gateway/hls/cmcd.h"
#include "client/gateway/hls/playlist.h"
#include "client/gateway/pass.h"
#include "client/gateway/rtsp/message.h"
#include "client/gateway/url.h"
#include "client/playout/playout.h"
#include "film/media/seal.h"
#include "film/media/test_support.h"
#include "film/media/ts/frame.h"
#include "film/media/ts/muxer.h"
#include "mutate.h"
#include "service/store/backup/archive.h"
#include "service/store/backup/backup.h"
#include "service/store/format/film_values.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"
#include "service/store/migrations/copies.h"
#include "service/store/migrations/first_level/test_old_title.h"
#include "service/store/migrations/first_level/test_old_values.h"
#include "targets.h"

namespace kvod::fuzz {
namespace {

using media::testing::contents_of;
using media::testing::TemporaryFolder;

const std::filesystem::path kSamples = KVOD_SAMPLES;
const Title kTitle{.id = TitleId{7},
                   .name = "film",
                   .timeline = {.extent = {.end = 1000}},
                   .audio_tracks = {"eng"}};

// An Error is how bad input is refused. Any other exception is a fault.
template <typename Read>
bool accepted(const Read& read) {
  try {
    read();
    return true;
  } catch (const Error&) {
    return false;
  }
}

void write_file(const std::filesystem::path& path, const Bytes& bytes) {
  std::ofstream(path, std::ios::binary) << std::string(bytes.begin(), bytes.end());
}

// What everything downstream of a parser assumes of a timeline.
void check(const Timeline& timeline) {
  ensure(timeline.blocks() > 0 && timeline.block_length() > 0, "a film has blocks");
  const FrameIndex last = timeline.first_frame(timeline.blocks() - 1);
  ensure(last < timeline.extent.end && timeline.extent.end - last <= timeline.frames_per_block,
         "a film's last block holds its last frame");
}

// Mostly in version 1, which holds the same messages and has no checksum to stop at.
std::string mutated_value(Dice& dice, const std::string& value) {
  if (dice.one_in(8)) {
    Bytes whole(value.begin(), value.end());
    mutate_bytes(dice, whole);
    return {whole.begin(), whole.end()};
  }
  Bytes message(value.begin() + 1, value.end() - sizeof(std::uint32_t));
  dice.one_in(4) ? mutate_bytes(dice, message) : mutate_message(dice, message);
  return '\1' + std::string(message.begin(), message.end());
}

std::string sample_viewing() {
  store::ViewingRecord record{.bookmarks = {1, 900}, .edits = {{1, {.session = 3}}}};
  record.save({.session = 3, .frame = 500}, {});
  record.save({.session = 4, .frame = 600, .evidence = Evidence::kFetched}, {});
  return store::encode(record);
}

// Two pictures and a sound, cut from a real film.
Bytes sample_block() {
  static const Bytes picture = contents_of(kSamples / "key-frame.h264");
  static const Bytes sound = contents_of(kSamples / "silence.aac");
  media::ts::Muxer muxer(media::ts::audio_streams_of(kTitle));
  std::array<Bytes, 2> frames;
  for (const int frame : {0, 1}) {
    muxer.write_picture(3600 * frame, picture);
    muxer.write_sound(0, 3600 * frame, sound);
    frames[frame] = muxer.take();
  }
  return media::Frames::pack(frames);
}

}  // namespace

// asset_test.cpp mutates the header and index. Here the blocks lie, under checksums that agree.
bool asset_file(Dice& dice) {
  constexpr std::size_t kIndexChecksum = 48;
  constexpr std::size_t kHeaderChecksum = 56;
  constexpr std::size_t kRowBytes = 12;  // the size, then the checksum
  const std::filesystem::path sample = kSamples / "version-1.asset";
  const auto index = media::AssetIndex::read(media::File(sample, media::File::Mode::kRead));
  Bytes file = contents_of(sample);

  const std::size_t row = dice.below(index.entries());
  const media::AssetIndex::Entry entry = index[row];
  Bytes block(&file[entry.offset], &file[entry.offset + entry.size()]);
  mutate_bytes(dice, block);
  block.resize(entry.size());
  std::ranges::copy(block, &file[entry.offset]);
  const std::size_t rows = file.size() - kRowBytes * index.entries();
  using boost::endian::store_big_u64;
  store_big_u64(&file[rows + kRowBytes * row + 4], XXH3_64bits(block.data(), block.size()));
  store_big_u64(&file[kIndexChecksum], XXH3_64bits(&file[rows], file.size() - rows));
  store_big_u64(&file[kHeaderChecksum], XXH3_64bits(file.data(), kHeaderChecksum));
  if (dice.one_in(3)) mutate_bytes(dice, file);

  const TemporaryFolder folder;
  write_file(folder / "asset", file);
  return accepted([&] {
    const media::AssetIndex read = media::verify_asset(folder / "asset");
    check(read.timeline());
    const auto sealed =
        read.read_block(media::File(folder / "asset", media::File::Mode::kRead), row);
    ensure(sealed && sealed->name() == entry.name, "a verified asset yields its blocks");
    Bytes plaintext;
    std::ignore = media::unseal(media::testing::kKey, *sealed, plaintext);
  });
}

bool transport_stream(Dice& dice) {
  constexpr std::size_t kPacketBytes = 188;
  Bytes block = sample_block();
  const std::size_t table = media::Frames::table_bytes(2);
  for (std::uint64_t packets = 1 + dice.below(3); packets > 0; --packets) {
    const auto place =
        block.begin() + table + kPacketBytes * dice.below((block.size() - table) / kPacketBytes);
    Bytes packet(place, place + kPacketBytes);
    mutate_bytes(dice, packet);
    packet.resize(kPacketBytes);
    std::ranges::copy(packet, place);
  }
  if (dice.one_in(8)) mutate_bytes(dice, block);

  if (const auto package = gateway::hls::Package::of(kTitle, 0, block)) {
    ensure(package->key_frame_bytes <= package->renditions.at(0).size(), "a key frame is within");
    accepted([&] {
      gateway::hls::cmaf::fragments(kTitle, 0, *package, package->encoding);
      gateway::hls::cmaf::header(kTitle, *package, package->encoding, dice.one_in(2) ? 0 : 1);
    });
  }
  playout::Playout playout(kTitle, {});
  const box::FrameRun run{.first = static_cast<FrameIndex>(dice.below(2)),
                          .last = 1,
                          .block = std::make_shared<Bytes>(std::move(block))};
  return accepted(
      [&] { ensure(playout.present(run).size() < 1'000'000, "two small frames stay small"); });
}

bool backup_file(Dice& dice) {
  const TemporaryFolder folder;
  store::ArchiveWriter archive(folder / "backup");
  const std::array<std::pair<std::string, std::string>, 3> entries{
      {{store::keys::of(store::Viewing{SubscriberId{1}, kTitle.id}), sample_viewing()},
       store::old_entry_of(kTitle),
       {store::keys::film(kTitle.id), store::encode(store::Film::of(kTitle))}}};
  for (auto [key, value] : entries) {
    if (dice.one_in(8)) mutate_text(dice, key);
    archive.add(key, dice.one_in(2) ? mutated_value(dice, value) : value);
  }
  archive.finish();
  if (dice.one_in(3)) {
    Bytes file = contents_of(folder / "backup");
    mutate_bytes(dice, file);
    write_file(folder / "backup", file);
  }
  return accepted([&] { store::verify_backup(folder / "backup"); });
}

bool stored_value(Dice& dice) {
  const std::array samples{store::encode(store::Film::of(kTitle)),
                           sample_viewing(),
                           store::second_release_viewing(5),
                           store::third_release_viewing(5),
                           store::fourth_release_value_of(store::Film::of(kTitle)),
                           store::encode(kTitle.id),
                           store::encode(Directory::AccessEntry{{1, 2}, {3, 4}})};
  const std::string value = mutated_value(dice, dice.pick(samples));
  accepted([&] { store::decode_name(value); });
  accepted([&] { store::decode_node(value); });
  ensure(store::is_intact(store::with_key_mark(value)) == store::is_intact(value),
         "a mark neither damages a value nor hides its damage");
  accepted([&] {
    const store::ViewingRecord record =
        store::decode_viewing(store::migrate_value(store::keys::of(store::Viewing{}), value));
    ensure(store::decode_viewing(store::encode(record)) == record, "a viewing is kept as read");
  });
  return accepted([&] {
    check(store::decode_film(store::migrate_value(store::keys::film({}), value)).title().timeline);
  });
}

bool hls_request(Dice& dice) {
  static const auth::Keys keys = auth::Keys::from_seed(1);
  static const gateway::Pass issued{auth::Token::issue(keys, {SubscriberId{7}}), "the grant"};
  std::string folder = issued.to_string();
  mutate_text(dice, folder);
  const gateway::Pass pass = gateway::Pass::parse(folder, keys).value_or(issued);
  ensure(pass.grant == issued.grant && pass.token.claim == issued.token.claim,
         "a pass cannot be altered");

  std::string name = "cmaf7_v2_key-17.m4s";
  mutate_text(dice, name);
  if (const auto resource = gateway::hls::Resource::parse(name)) {
    ensure(
        resource->variant >= 0 && gateway::hls::Resource::parse(resource->file_name()) == resource,
        "a resource keeps its meaning");
  }

  std::string cmcd = R"(bl=(21300;v 900;a),bs,cid="a\",b",ot=av,v=2)";
  do {
    mutate_text(dice, cmcd);
  } while (dice.one_in(2));
  const std::optional<Seconds> buffered = gateway::hls::Cmcd::parse(cmcd).buffered;
  ensure(buffered.value_or(0) >= 0, "a player holds no less than nothing");
  return buffered.has_value();
}

bool rtsp_request(Dice& dice) {
  namespace rtsp = gateway::rtsp;
  std::string text =
      "PLAY rtsp://127.0.0.1:8554/a%20film?token=abc&audio=1 RTSP/1.0\r\nCSeq: 4\r\n"
      "Range: npt=1:02:03.5-\r\nScale: -4.0\r\nContent-Length: 12\r\n"
      "Transport: "
      "RTP/AVP/TCP;unicast;interleaved=0-1,RTP/AVP;unicast;client_port=5000-5001\r\n\r\n";
  do {
    mutate_text(dice, text);
  } while (dice.one_in(2));

  const auto request = rtsp::Request::parse(text);
  if (!request) return false;
  ensure(request->body_bytes <= rtsp::kMaxRequestBytes, "a body is bounded");
  gateway::Url::parse(request->target);
  for (const auto& [name, value] : request->headers) {
    const Seconds from = rtsp::Range::parse(value).value_or(rtsp::Range{}).from.value_or(0);
    ensure(from >= 0 && kTitle.timeline.frame_at(from) >= 0, "a range begins at some frame");
    ensure(std::abs(rtsp::parse_scale(value).value_or(1)) <= 32, "a scale is one on offer");
    const auto transport = rtsp::Transport::parse(value).value_or(rtsp::Transport{});
    ensure(!transport.interleaved || transport.rtcp < 256, "a channel fits its byte");
  }
  return true;
}

}  // namespace kvod::fuzz
