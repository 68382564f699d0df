// Each kind of feed is both recorded and read by ingest, which must make the same of it.

#include <absl/strings/str_split.h>

#include <fstream>

#include "film/capture/cut/tracks.h"
#include "film/capture/test_feed.h"
#include "film/ingest/ffmpeg.h"
#include "film/ingest/plan/film.h"

namespace kvod::capture::test {
namespace {

using testing::ElementsAre;

constexpr int kPmtPid = 0x1000;

struct Kind {
  std::string name;
  std::string making;             // what ffmpeg does with the numbered pictures
  std::vector<int> pitches{400};  // of each track, near the end. Silence has 0
  std::function<void(Feed&)> edit = [](Feed&) {};
  std::set<std::string> unrecorded;
  Coding coding;
};

std::ostream& operator<<(std::ostream& out, const Kind& kind) { return out << kind.name; }

void save(const Feed& feed, const ingest::ScratchFile& file) {
  std::ofstream out(file.path());
  for (const Burst& burst : feed) {
    out.write(reinterpret_cast<const char*>(burst.bytes.data()), std::ssize(burst.bytes));
  }
}

// Inputs 1 to 5 are tones of 400 Hz and its multiples.
Feed make(const Kind& kind) {
  const ingest::ScratchFile pictures;
  save(make_feed(12, steady_clock, kind.coding), pictures);
  std::string words = fmt::format("-i /proc/{}/fd/{}", getpid(), pictures.descriptor());
  for (int tone = 1; tone <= 5; ++tone) {
    words += fmt::format(" -f lavfi -i sine={}:r=48000:d=7.68", 400 * tone);
  }
  words +=
      " -map 0:v -c:v copy -streamid 0:256 " + kind.making + " -pes_payload_size 0 -f mpegts -";
  ingest::Ffmpeg ffmpeg(absl::StrSplit(words, ' '));
  Bytes all;
  for (Bytes some(1 << 16); !ffmpeg.output_ended();) {
    std::copy_n(some.begin(), ffmpeg.read(some), std::back_inserter(all));
  }
  EXPECT_TRUE(ffmpeg.succeeded()) << ffmpeg.last_complaint();
  Feed feed(1);
  int begun = 0;
  for (ByteView rest = all; !rest.empty(); rest = rest.subspan(kPacketBytes)) {
    if (pid_of(rest) == kPicturePid && (rest[1] & 0x40) != 0 && begun++ > 0) {
      feed.push_back({kCadence.time_of(std::ssize(feed))});
    }
    std::ranges::copy(rest.first(kPacketBytes), std::back_inserter(feed.back().bytes));
  }
  kind.edit(feed);
  return feed;
}

auto without(int pid, Seconds from, Seconds until) {
  return [=](Feed& feed) {
    feed = in_packets(feed);
    std::erase_if(feed, [=](const Burst& packet) {
      return pid_of(packet.bytes) == pid && packet.at >= from && packet.at < until;
    });
  };
}

// Its entry goes to a stream of data on another PID.
void let_the_second_track_leave(Feed& feed) {
  for (Burst& burst : std::span(feed).subspan(100)) {
    edit_tables(burst, [](std::span<std::uint8_t> table) {
      table[5] += 2;  // the version
      std::span entry = table.subspan(12 + table[11]);
      for (int before = 0; before < 2; ++before) entry = entry.subspan(5 + entry[4]);
      entry[0] = 0x86;
      entry[1] = 0xE7;
    });
  }
  without(kPicturePid + 2, 4, 8)(feed);
}

int pitch_of(const std::vector<float>& sound) {
  int periods = 0;
  bool is_high = false;
  for (const float sample :
       std::span(sound).subspan(std::size_t{6} * SoundReel::kRate, SoundReel::kRate)) {
    if (std::abs(sample) > 0.005 && !std::exchange(is_high, sample > 0) && is_high) ++periods;
  }
  return (periods + 2) / 5 * 5;
}

class AKindOfFeed : public testing::TestWithParam<Kind> {};

TEST_P(AKindOfFeed, IsRecordedAsItWouldBeIngested) {
  const Feed feed = make(GetParam());
  const ingest::ScratchFile file;
  save(feed, file);
  ingest::Survey survey = ingest::survey(ingest::probe(file.path()), [](double) {});
  const ingest::Film film = ingest::find_film(survey);
  const Recording recording = record({feed}, 7.6);
  const Title& title = recording.title;

  EXPECT_EQ(recording.pictures, numbers(0, kPictures));
  EXPECT_EQ(recording.pictures.size(), film.tracks.picture.at(0)->stamps.size());
  EXPECT_EQ(av_cmp_q({recording.format.rate_num(), recording.format.rate_den()}, film.rate), 0);
  EXPECT_EQ(recording.format.width(), film.format.width);
  EXPECT_EQ(title.captions, film.captions);
  EXPECT_EQ(recording.captions.services(), film.captions);
  EXPECT_EQ(film.captions.cea608, GetParam().coding.captions_from == 0 ? 1 : 0);
  EXPECT_LE(recording.flawed, 1);  // where a track begins or ends

  EXPECT_EQ(recording.unrecorded, GetParam().unrecorded);
  ASSERT_EQ(title.audio_tracks.size() + recording.unrecorded.size(), film.tracks.sound.size());
  std::vector<int> pitches;
  for (std::size_t track = 0; track < title.audio_tracks.size(); ++track) {
    EXPECT_EQ(title.audio_tracks[track], film.tracks.sound[track].language);
    EXPECT_EQ(title.audio_traits[track].role, film.tracks.sound[track].role);
    pitches.push_back(pitch_of(recording.sounds.at(track)));
  }
  EXPECT_EQ(pitches, GetParam().pitches);
}

std::vector<Kind> kinds() {
  const std::string mpeg2 = "-map 1 -c:v mpeg2video -g 15 -bf 2 -q:v 2";
  return {
      {"plain", "-map 1"},
      {"hevc", "-map 1 -c:v libx265 -x265-params keyint=25:pools=1:log-level=none"},
      {"few_timestamps", "-map 1", {400}, drop_most_timestamps},
      {"mpeg2_with_few_timestamps", mpeg2, {400}, drop_most_timestamps},
      {"uneven_sound_timestamps", "-map 1 -bsf:a setts=ts=TS+540*sin(N*N)"},
      {"surround_opus", "-map 1 -ac 6 -c:a libopus"},
      {"late_sound", "-map 1", {400}, without(kPicturePid + 1, 0, 5)},
      {"description_first",
       "-map 1 -map 2 -metadata:s:a language=eng -disposition:a:0 visual_impaired",
       {800, 400}},
      {"commentary_by_its_codec", "-map 1 -map 2 -c:a ac3 -audio_service_type:a:0 co", {800, 400}},
      {"dual_mono",
       "-map 1 -af aeval=val(0)|sin(1600*PI*t)/8:c=stereo -metadata:s:a language=deu,eng",
       {400, 800}},
      {"a_track_that_leaves",
       "-map 1 -map 2 -map 3 -metadata:s:a:0 language=eng -metadata:s:a:1 language=deu "
       "-metadata:s:a:2 language=fra",
       {400, 0, 1200},
       let_the_second_track_leave},
      {.name = "five_tracks",
       .making = "-map 1 -map 2 -map 3 -map 4 -map 5 -ac 2",
       .pitches = {400, 800, 1200, 1600},
       .unrecorded = {"PID 261 (und)"}},
      {.name = "captions", .making = "-map 1", .coding = {.captions_from = 0}},
      {.name = "captions_in_mpeg2", .making = mpeg2, .coding = {.captions_from = 0}},
  };
}

INSTANTIATE_TEST_SUITE_P(Kinds, AKindOfFeed, testing::ValuesIn(kinds()),
                         testing::PrintToStringParamName());

TEST(AMultiplex, GivesItsFirstProgrammeWhicheverTableComesFirst) {
  const Feed feed =
      make({.making =
                "-map 1 -map 0:v -c:v:1 mpeg2video -s:v:1 128x128 -program st=0:st=1 -program st=2",
            .edit = without(kPmtPid, 0, 0.3)});
  const Recording recording = record({feed}, 7);
  EXPECT_EQ(recording.format.width(), kSide);
  EXPECT_EQ(recording.pictures, numbers(0, 180));
}

TEST(AMultiplex, GivesItsFirstProgrammeWhosePictureIsSent) {
  const Feed feed = make({.making = "-map 1 -map 0:v -map 2 -program st=0:st=1 -program st=2:st=3",
                          .edit = without(kPicturePid, 0, 8)});
  const Recording recording = record({feed}, 7.6);
  ASSERT_EQ(recording.pictures, numbers(0, kPictures));
  EXPECT_EQ(pitch_of(recording.sounds.at(0)), 800);
}

TEST(AMultiplex, GivesNoOtherProgrammeToARecorderThatJoinsInADropout) {
  const Feed feed = make({.making = "-map 1 -map 0:v -map 2 -program st=0:st=1 -program st=2:st=3",
                          .edit = without(kPicturePid, 4, 8)});
  Feed late = feed;
  std::erase_if(late, [](const Burst& packet) { return packet.at < 4; });
  const Recording recording = record({feed, late}, 7.6);
  EXPECT_THAT(std::vector(recording.pictures.begin() + 120, recording.pictures.end()),
              testing::Each(kSlate));
}

Feed pared(Feed feed) {
  auto next = feed.begin();
  Bytes datagram;
  ByteView unread;
  Seconds now = 0;
  FeedReader reader(
      [&](std::span<std::uint8_t> out) {
        if (unread.empty() && next != feed.end()) {
          now = next->at;
          datagram = std::exchange(next->bytes, reader.pare(next->bytes));
          unread = datagram;
          ++next;
        }
        return give_from(unread, out);
      },
      [&] { return to_date(kBegins + now); });
  while (next != feed.end()) reader.next();
  std::erase_if(feed, [](const Burst& burst) { return burst.bytes.empty(); });
  return feed;
}

TEST(AMultiplex, ThatIsParedGivesTheSameRecording) {
  const std::string three =
      "-map 1 -map 0:v -map 2 -map 0:v -program st=0:st=1 -program st=2:st=3 -program st=4:st=1";
  // The first programme is sent throughout, or late, or never.
  for (const Seconds unsent_until : {0, 4, 8}) {
    SCOPED_TRACE(unsent_until);
    const Feed feed = make({.making = three, .edit = without(kPicturePid, 0, unsent_until)});
    const Feed less = pared(feed);
    const auto is_of_the_third = [](const Burst& packet) {
      return packet.at > 2.5 && pid_of(packet.bytes) == kPicturePid + 4;
    };
    EXPECT_TRUE(std::ranges::any_of(feed, is_of_the_third));
    EXPECT_TRUE(std::ranges::none_of(less, is_of_the_third));
    const auto is_a_table = [](const Burst& packet) {
      return pid_of(packet.bytes) == 0 || pid_of(packet.bytes) >= kPmtPid;
    };
    EXPECT_EQ(std::ranges::count_if(less, is_a_table), std::ranges::count_if(feed, is_a_table));
    const Recording whole = record({feed}, 7);
    const Recording recording = record({less}, 7);
    ASSERT_FALSE(whole.pictures.empty());
    EXPECT_EQ(recording.pictures, whole.pictures);
    EXPECT_TRUE(recording.sounds == whole.sounds);
  }
}

TEST(AMultiplex, ThatIsParedKeepsWhatFollowsATableInItsDatagram) {
  constexpr int kOtherPid = kPicturePid + 2;
  Feed feed = in_packets(make({.making = "-map 1 -map 0:v -program st=0:st=1 -program st=2"}));
  const auto late = [&](int pid) {
    return std::ranges::find_if(
        feed, [pid](const Burst& packet) { return packet.at > 4 && pid_of(packet.bytes) == pid; });
  };
  const Bytes other = late(kOtherPid)->bytes;
  Bytes& table = late(kPmtPid)->bytes;
  table.insert(table.end(), other.begin(), other.end());
  const Bytes both = table;
  const Feed less = pared(feed);
  EXPECT_EQ(std::ranges::count(less, both, &Burst::bytes), 1);
  EXPECT_EQ(std::ranges::count(less, other, &Burst::bytes), 0);
}

TEST(AFeedThatIsPared, KeepsAllOfAStreamThatBeginsBeforeItsTable) {
  Feed feed = make({.making = "-map 1 -map 2", .edit = without(kPicturePid + 2, 0, 4)});
  for (Burst& packet : feed) {
    if (packet.at >= 4.5) break;
    edit_tables(packet, [](std::span<std::uint8_t> table) {
      const std::array<std::uint8_t, 2> entry{0xE1, 0x02};
      std::ranges::search(table, entry).back() = 0x77;
    });
  }
  const auto is_of_it = [](const Burst& packet) { return pid_of(packet.bytes) == kPicturePid + 2; };
  EXPECT_GT(std::ranges::count_if(feed, is_of_it), 0);
  EXPECT_EQ(std::ranges::count_if(pared(feed), is_of_it), std::ranges::count_if(feed, is_of_it));
}

// The feed waits in the socket, so all of it seems to arrive when the recorder wakes.
TEST(ARecorder, ThatWasHeldUpKeepsTheSoundOfThePicturesThatItKeeps) {
  Feed feed = make({.making = "-map 4 -ac 6 -c:a libopus"});
  const Recording prompt = record({feed}, 7.6);
  for (Burst& burst : feed) burst.at = burst.at < 2.9 ? burst.at : 12;
  const Recording late = record({feed}, 7.6, 0, 13);
  EXPECT_EQ(late.pictures, prompt.pictures);
  EXPECT_EQ(pitch_of(late.sounds.at(0)), 1600);
  EXPECT_TRUE(late.sounds == prompt.sounds);
}

TEST(ATrack, WithNoLanguageCostsAboutAsLittleToReadAsAnother) {
  const auto cost_of = [](const std::string& tags) {
    const Feed feed = make({.making = "-map 1 -map 2 -map 3 -map 4" + tags});
    const std::clock_t before = std::clock();
    const Ear ear(feed);
    return std::clock() - before;
  };
  EXPECT_LT(cost_of(""), 5 * cost_of(" -metadata:s:a language=eng") + CLOCKS_PER_SEC / 2);
}

std::vector<int> pids_for(const Format& format, const Lineup& lineup) {
  std::vector<int> pids;
  for (const std::optional<Route>& route : route_tracks(format, lineup)) {
    pids.push_back(route ? lineup[route->stream].pid : 0);
  }
  return pids;
}

TEST(ATrack, FollowsItsLanguageAndThenItsPid) {
  Format format;
  choose_tracks({{1, {"eng"}}, {2, {"deu"}}}, {}, {}, format);
  EXPECT_THAT(pids_for(format, {{1, {"deu"}}, {2, {"eng"}}}), ElementsAre(2, 1));
  EXPECT_THAT(pids_for(format, {{2, {"deu"}}, {1, {"ita"}}}), ElementsAre(1, 2));
  EXPECT_THAT(pids_for(format, {{1, {"eng"}}, {3, {"fra"}}}), ElementsAre(1, 0));
  EXPECT_THAT(pids_for(format, {{7, {"ita"}}}), ElementsAre(7, 0));
  EXPECT_THAT(pids_for(format, {{7, {"eng", "", AV_DISPOSITION_VISUAL_IMPAIRED}}, {8, {"eng"}}}),
              ElementsAre(8, 0));
}

TEST(ATrack, OfAnOrderThatNamesNoSourcesGoesByItsLanguageAndPlace) {
  Format format;
  for (const char* language : {"eng", "eng", "und"}) format.add_audio_tracks(language);
  EXPECT_THAT(
      pids_for(format,
               {{7, {"eng", "", AV_DISPOSITION_VISUAL_IMPAIRED}}, {8, {"eng"}}, {9, {"fra"}}}),
      ElementsAre(7, 8, 9));
}

}  // namespace
}  // namespace kvod::capture::test
