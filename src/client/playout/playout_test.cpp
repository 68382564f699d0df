#include "client/playout/playout.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/core/random.h"
#include "base/os/test_support.h"
#include "client/playout/hider.h"
#include "film/ingest/ffmpeg.h"
#include "film/ingest/make_asset.h"
#include "film/media/asset.h"
#include "film/media/generated.h"
#include "film/media/seal.h"
#include "film/media/test_support.h"

namespace kvod::playout {
namespace {

using namespace std::chrono_literals;
using Strings = std::vector<std::string>;

constexpr int kSampleRate = 48'000;
constexpr int kSamplesPerFrame = kSampleRate / 25;
constexpr FrameIndex kFrames = 150;

std::string ffmpeg(Strings arguments) {
  arguments.insert(arguments.begin(), {"-nostdin", "-v", "warning", "-y"});
  ingest::Ffmpeg process(arguments);
  std::string output;
  std::array<std::uint8_t, 4096> piece{};
  while (const std::size_t got = process.read(piece)) output.append(&piece[0], &piece[0] + got);
  EXPECT_TRUE(process.succeeded());
  EXPECT_EQ(process.last_complaint(), "");
  return output;
}

Strings picture_checksums(const std::filesystem::path& film) {
  Strings checksums;
  const std::string lines =
      ffmpeg({"-i", film, "-an", "-fps_mode", "passthrough", "-f", "framemd5", "-"});
  for (const auto line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    if (line[0] != '#') checksums.emplace_back(line.substr(line.rfind(' ') + 1));
  }
  return checksums;
}

// In the order in which a decoder gives them out, from the first.
std::vector<Seconds> picture_times(const std::filesystem::path& film) {
  std::vector<Seconds> times;
  const std::string lines = ffmpeg({"-i", film, "-an", "-fps_mode", "passthrough", "-enc_time_base",
                                    "1/1000", "-f", "framemd5", "-"});
  for (const auto line : absl::StrSplit(lines, '\n', absl::SkipEmpty())) {
    const Strings fields = absl::StrSplit(line, ',');
    if (line[0] != '#') times.push_back(std::stod(fields.at(2)) / 1000);
  }
  return times;
}

// The film beeps during frames 0 to 3 of each second on track 0, and 10 to 13 on track 1.
class PlayoutTest : public ::testing::TestWithParam<Strings> {
 protected:
  PlayoutTest() {
    const std::string sources =
        "testsrc2=s=160x90:r=25:d=6;"
        "aevalsrc='sin(6000*t)*lt(mod(t,1),0.16)/2':s=48000:d=6;"
        "aevalsrc='sin(6000*t)*between(mod(t,1),0.4,0.56)/2':s=48000:d=6";
    Strings arguments{"-filter_complex", sources};
    arguments.insert(arguments.end(), GetParam().begin(), GetParam().end());
    arguments.push_back(folder / "film.mkv");
    ffmpeg(arguments);
    const ingest::Made made = ingest::make_asset(ingest::probe(folder / "film.mkv"), TitleId{1},
                                                 {6000}, asset, [](Seconds) {});
    title = made.title;
    is_kept = made.why_transcoded.empty();
    std::ofstream whole(folder / "whole.ts");
    ingest::export_asset(asset, title, whole);
  }

  std::shared_ptr<const Bytes> block(wire::Track track, FrameIndex frame) {
    const media::File file(asset, media::File::Mode::kRead);
    const std::size_t entry =
        media::AssetIndex::entry_of({title.id, track, title.timeline.block_of(frame)});
    auto plaintext = std::make_shared<Bytes>();
    EXPECT_TRUE(media::unseal(title.key, *media::AssetIndex::read(file).read_block(file, entry),
                              *plaintext));
    return plaintext;
  }

  void write(const Bytes& bytes) {
    output.write(std::exchange(written, written + bytes.size()), bytes);
  }

  void present(Playout& playout, wire::Track track, FrameIndex frame) {
    write(playout.present({frame, frame, now, now, track, true, block(track, frame)}));
    shown.push_back(frame);
  }

  void play(Playout& playout, FrameIndex first, FrameIndex end) {
    for (FrameIndex frame = first; frame < end; ++frame, now += 40ms) {
      present(playout, wire::Track::kPlay, frame);
    }
  }

  void watch_restlessly(Playout& playout) {
    play(playout, 5, 31);
    now += 1min;
    play(playout, 31, 40);
    for (const FrameIndex frame : {48, 72, 96}) {
      present(playout, wire::Track::kScan, frame);
      now += 240ms;
    }
    play(playout, 96, 110);
    play(playout, 107, 109);
    for (FrameIndex first = 47; first < 77; ++first) play(playout, first, first + 7);
    play(playout, 119, kFrames);
  }

  // Each beep's middle frames must be loud, and those a frame clear of any beep quiet.
  void expect_beeps_from(FrameIndex first) {
    const std::string pcm = ffmpeg({"-i", folder / "out.ts", "-f", "s8", "-ac", "1", "-"});
    const std::vector<Seconds> times = picture_times(folder / "out.ts");
    ASSERT_EQ(times.size(), shown.size());
    for (std::size_t i = 1; i + 1 < shown.size(); ++i) {
      const auto [frame, time] = std::pair(shown[i], times[i]);
      if (shown[i - 1] != frame - 1 || shown[i + 1] != frame + 1) continue;
      const auto samples = pcm.substr(std::lround(time * kSampleRate), kSamplesPerFrame);
      const auto loud = std::ranges::count_if(
          samples, [](char sample) { return std::abs(static_cast<signed char>(sample)) > 16; });
      const FrameIndex into_beep = (frame + 25 - first) % 25;
      if (into_beep == 1 || into_beep == 2) {
        EXPECT_GT(loud, kSamplesPerFrame / 2) << frame << " at " << time;
      } else if (into_beep > 4 && into_beep < 24) {
        EXPECT_EQ(loud, 0) << frame << " at " << time;
      }
    }
  }

  os::testing::TemporaryFolder folder;
  std::filesystem::path asset = folder / "asset";
  media::File output{folder / "out.ts", media::File::Mode::kWrite};
  std::uint64_t written = 0;
  Title title;
  bool is_kept = false;
  Time now;
  std::vector<FrameIndex> shown;
};

TEST_P(PlayoutTest, ShowsExactlyTheAssetsPicturesWithSoundInStep) {
  Playout playout(title, {});
  watch_restlessly(playout);
  const Strings film = picture_checksums(folder / "whole.ts");
  ASSERT_EQ(film.size(), kFrames);
  EXPECT_EQ(is_kept, title.audio(0).codec != AudioCodec::kAac);
  if (is_kept) {
    EXPECT_EQ(film, picture_checksums(folder / "film.mkv"));
  }
  Strings expected;
  for (const FrameIndex frame : shown) expected.push_back(film[frame]);
  EXPECT_EQ(picture_checksums(folder / "out.ts"), expected);
  EXPECT_NEAR(playout.clock(), 0.04 * (std::ssize(shown) - 2) + 2 * 0.24, 1e-6);
  expect_beeps_from(0);
}

TEST_P(PlayoutTest, PlaysTheChosenTrack) {
  Playout playout(title, {.audio_track = 1});
  watch_restlessly(playout);
  expect_beeps_from(10);
}

using H264PlayoutTest = PlayoutTest;

TEST_P(H264PlayoutTest, CanHoldThePictureUntilAKeyFrameInsteadOfSplicing) {
  Playout playout(title, {.splice = Splice::kHold});
  play(playout, 0, 5);
  play(playout, 30, 41);
  const Strings film = picture_checksums(folder / "whole.ts");
  Strings expected(film.begin(), film.begin() + 5);
  expected.insert(expected.end(), film.begin() + 36, film.begin() + 41);
  EXPECT_EQ(picture_checksums(folder / "out.ts"), expected);
  EXPECT_NEAR(playout.clock(), 16 * 0.04, 1e-6);
}

TEST_P(H264PlayoutTest, ALeadInStartsAtAnyFrameAndThePicturesAreExactFromTheNextKeyFrame) {
  Playout playout(title, {.splice = Splice::kHold});
  for (FrameIndex first = 25; first < 36; ++first) {
    playout.restart(playout.clock());
    playout.lead_in(encode_lead_in(title.timeline, *block(wire::Track::kPlay, first), first));
    play(playout, first, 48);
  }
  const Strings film = picture_checksums(folder / "whole.ts");
  const Strings seen = picture_checksums(folder / "out.ts");
  ASSERT_EQ(seen.size(), shown.size());
  for (std::size_t i = 0; i < shown.size(); ++i) {
    EXPECT_EQ(seen[i] == film[shown[i]], shown[i] >= 36) << i;
  }
  EXPECT_TRUE(std::ranges::is_sorted(picture_times(folder / "out.ts")));
}

// The indicators of ETSI TR 101 290, 5.2.1 and 5.2.2, that depend on how the stream is put
// together.
void expect_broadcast_quality(ByteView stream, int breaks) {
  std::map<int, int> counters;
  std::map<int, std::int64_t> tables_at;
  std::optional<std::int64_t> clock;
  for (; !stream.empty(); stream = stream.subspan(188)) {
    ASSERT_EQ(stream[0], 0x47);
    const int pid = (stream[1] & 0x1F) << 8 | stream[2];
    const int counter = stream[3] & 0xF;
    if (counters.contains(pid)) {
      ASSERT_EQ(counter, (counters[pid] + (stream[3] >> 4 & 1)) % 16) << "PID " << pid;
    }
    counters[pid] = counter;
    if (clock && (pid == 0 || pid == 0x1000)) tables_at[pid] = *clock;
    if ((stream[3] & 0x20) == 0 || stream[4] == 0 || (stream[5] & 0x10) == 0) continue;
    std::int64_t pcr = 0;
    for (int at = 6; at < 11; ++at) pcr = pcr << 8 | stream[at];
    pcr >>= 7;
    if (!clock || (stream[5] & 0x80) != 0) {
      breaks -= clock ? 1 : 0;
      tables_at = {{0, pcr}, {0x1000, pcr}};
    } else {
      ASSERT_THAT(pcr - *clock, ::testing::AllOf(::testing::Gt(0), ::testing::Le(40 * 90)));
    }
    clock = pcr;
    for (const auto& [table, at] : tables_at) ASSERT_LE(pcr - at, 500 * 90) << "PID " << table;
  }
  EXPECT_EQ(breaks, 0);
}

TEST_P(PlayoutTest, KeepsItsClockTablesAndCountersGoingThroughScansGapsAndSeeks) {
  Playout playout(title, {.splice = Splice::kHold});
  watch_restlessly(playout);
  write(playout.hold(2s));
  write(playout.finish());
  playout.restart(1);
  for (const FrameIndex frame : {24, 48, 72}) {
    present(playout, wire::Track::kScan, frame);
    for (int n = 0; n < 25; ++n) write(playout.keep_time(now += 30ms));
  }
  EXPECT_NEAR(playout.clock(), 1 + 3 * 0.75, 1e-6);
  play(playout, 72, 100);
  expect_broadcast_quality(media::testing::contents_of(folder / "out.ts"), 1);
}

TEST_P(PlayoutTest, HoldingMovesTheClockOnInSilence) {
  Playout playout(title, {.start = 100});
  EXPECT_GT(playout.hold(2s).size(), 90 * 188);
  EXPECT_EQ(playout.clock(), 102);
  EXPECT_THROW(playout.select_audio(2), UsageError);
}

TEST_P(PlayoutTest, PlayMayStopAtAnyFrame) {
  Playout playout(title, {});
  for (FrameIndex end = 13; end <= 24; ++end) play(playout, 12, end);
  play(playout, 0, 3);
  write(playout.hold(0s));
  const Strings film = picture_checksums(folder / "whole.ts");
  Strings expected;
  for (const FrameIndex frame : shown) expected.push_back(film[frame]);
  EXPECT_EQ(picture_checksums(folder / "out.ts"), expected);
  EXPECT_NEAR(picture_times(folder / "out.ts").back(), 0.04 * (std::ssize(shown) - 1), 1e-3);
}

TEST_P(PlayoutTest, GoesOnThroughAChangeOfTrack) {
  Playout playout(title, {.splice = Splice::kHold});
  play(playout, 0, 30);
  playout.select_audio(1);
  play(playout, 30, 60);
  expect_broadcast_quality(media::testing::contents_of(folder / "out.ts"), 0);
}

// The first film is encoded by ingest. The others are kept, with their B-frames and Dolby sound.
const Strings kEncoded{"-c:v", "libx264", "-c:a", "pcm_s16le"};
const Strings kKept{"-c:v",   "libx264", "-x264-params", "keyint=12:scenecut=0:bframes=3:b-adapt=0",
                    "-c:a:0", "ac3",     "-c:a:1",       "eac3"};
const Strings kHevc = absl::StrSplit(
    "-c:v libx265 -pix_fmt yuv420p10le -c:a ac3 -x265-params keyint=12:scenecut=0:open-gop=0:"
    "bframes=3:b-adapt=0:ctu=16:slices=3:temporal-layers=1:pools=2:log-level=none",
    ' ');
INSTANTIATE_TEST_SUITE_P(Masters, PlayoutTest, ::testing::Values(kEncoded, kKept, kHevc));
INSTANTIATE_TEST_SUITE_P(Masters, H264PlayoutTest, ::testing::Values(kEncoded, kKept));

TEST(Hider, RewritesOrRefusesWhateverAPictureHolds) {
  const std::string sample =
      ffmpeg({"-f", "lavfi", "-i", "color=s=64x64", "-frames", "1", "-x265-params",
              "ctu=16:slices=2:pools=2:info=0:log-level=none", "-f", "hevc", "-"});
  int refused = 0;
  for (int seed = 1; seed <= 20'000; ++seed) {
    Random random(seed);
    Bytes picture(sample.begin(), sample.end());
    for (int flip = 0; flip < 3; ++flip) {
      picture[random.next() % picture.size()] = random.next() >> seed % 64;
    }
    picture.resize(picture.size() - random.next() % 40);
    try {
      EXPECT_LE(Hider().rewrite(picture, false).size(), 2 * sample.size()) << seed;
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_THAT(refused, ::testing::AllOf(::testing::Gt(1000), ::testing::Lt(19'000)));
}

TEST(Playout, SaysThatAGeneratedFilmIsNotVideo) {
  const media::GeneratedCatalog catalog({.titles = 1});
  const Title& title = catalog.titles()[0];
  auto block = std::make_shared<Bytes>();
  ASSERT_TRUE(media::unseal(title.key, *catalog.make_block({title.id}), *block));
  EXPECT_THAT([&] { Playout(title, {}).present({.block = block}); },
              ::testing::ThrowsMessage<Error>(::testing::HasSubstr("not real video")));
}

}  // namespace
}  // namespace kvod::playout
