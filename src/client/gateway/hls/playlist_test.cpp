#include "client/gateway/hls/playlist.h"

#include <gmock/gmock.h>

namespace kvod::gateway::hls {
namespace {

using ::testing::HasSubstr;

const Title kTwoTracks{.timeline = {.extent = {.end = 60}}, .audio_tracks = {"und", "fr\"\na"}};

TEST(Playlist, ListsEveryFrameOnce) {
  EXPECT_EQ(media_playlist(kTwoTracks, 1, {1.5}),
            "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:1\n"
            "#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-START:TIME-OFFSET=1.500,PRECISE=YES\n"
            "#EXTINF:0.960000,\n1-0.ts\n#EXTINF:0.960000,\n1-1.ts\n#EXTINF:0.480000,\n1-2.ts\n"
            "#EXT-X-ENDLIST\n");
  EXPECT_THAT(media_playlist(kTwoTracks, 0, {1.5, true}),
              HasSubstr("SEQUENCE:1\n#EXTINF:0.960000,\n0-1.ts\n"));
}

TEST(Playlist, OfALiveEditionGrowsAndEndsOnlyWithItsLastSegment) {
  EXPECT_EQ(media_playlist(kTwoTracks, 0, {.recorded = 1}),
            "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:EVENT\n#EXT-X-TARGETDURATION:1\n"
            "#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-START:TIME-OFFSET=0.000,PRECISE=YES\n"
            "#EXTINF:0.960000,\n0-0.ts\n");
  EXPECT_THAT(media_playlist(kTwoTracks, 0, {.recorded = 3}), HasSubstr("2.ts\n#EXT-X-ENDLIST\n"));
}

TEST(Playlist, NamesALanguageAndKeepsItInsideItsQuotes) {
  EXPECT_THAT(master_playlist(kTwoTracks, 6000, "key", {}),
              HasSubstr(R"(NAME="French",LANGUAGE="fr",AUTOSELECT=YES,URI="key/1.m3u8)"));
}

TEST(Playlist, OffersDolbySoundAsASecondVariantWithTheSameTracks) {
  const Title title{.timeline = {.extent = {.end = 60}},
                    .audio_tracks = {"ger", "ger", "ger"},
                    .audio_traits = {{AudioCodec::kEac3, 6}, {.role = AudioRole::kDescribed}, {}}};
  const std::string text = master_playlist(title, 6000, "v", {});
  for (
      const char* part :
      {R"("aac",NAME="German",LANGUAGE="de",AUTOSELECT=YES,DEFAULT=YES,CHANNELS="2")",
       R"("original",NAME="German",LANGUAGE="de",AUTOSELECT=YES,DEFAULT=YES,CHANNELS="6",URI="v/3.)",
       R"(describes-video",URI="v/1.m3u8)", R"("aac",NAME="German 3")",
       R"(CODECS="avc1.64002a,mp4a.40.2",FRAME-RATE=25.000,AUDIO="aac")",
       R"(CODECS="avc1.64002a,ec-3,mp4a.40.2",FRAME-RATE=25.000,AUDIO="original")"}) {
    EXPECT_THAT(text, HasSubstr(part));
  }
  EXPECT_THAT(text, HasSubstr("CHANNELS=\"2\"\n"));
  EXPECT_TRUE(Resource::parse("3.m3u8")->exists_in(title));
}

TEST(Playlist, GivesSubtitlesInSegmentsOfFourSeconds) {
  const Title title{.timeline = {.extent = {.end = 120}}, .subtitles = {{"eng"}, {"eng", true}}};
  EXPECT_THAT(
      master_playlist(title, 6000, "v", {}),
      HasSubstr(R"-("English (forced)",LANGUAGE="en",AUTOSELECT=YES,FORCED=YES,URI="v/text1.)-"));
  EXPECT_THAT(
      subtitle_playlist(title, 1, {}),
      HasSubstr("#EXTINF:3.840000,\ntext1-0.vtt\n#EXTINF:0.960000,\ntext1-4.vtt\n#EXT-X-END"));
  const std::string head = "WEBVTT\nX-TIMESTAMP-MAP=MPEGTS:18000,LOCAL:00:00:00.000\n";
  const std::string early = "\n00:00:01.000 --> 00:00:03.840\nearly\n";
  const std::string across = "\n00:00:03.000 --> 00:00:04.000\nacross\n";
  const std::string late = "\n00:00:03.840 --> 00:00:04.500\nlate\n";
  const auto served = [&](const char* name) {
    return subtitle_segment("WEBVTT\n" + early + across + late, title.timeline,
                            Resource::parse(name)->segment);
  };
  EXPECT_EQ(served("text1-0.vtt"), head + early + across);
  EXPECT_EQ(served("text1-4.vtt"), head + across + late);
  EXPECT_EQ(served("text1.vtt"), head + early + across + late);
  EXPECT_TRUE(Resource::parse("text1.vtt")->exists_in(title));
  EXPECT_FALSE(Resource::parse("text2.m3u8")->exists_in(title));
}

TEST(Playlist, DeclaresCaptionsAndNotTheirCopyAsSubtitles) {
  const Title title{.timeline = {.extent = {.end = 60}},
                    .subtitles = {{.caption_service = "CC3"}},
                    .captions = {.cea608 = 4, .cea708 = 1}};
  const std::string text = master_playlist(title, 6000, "v", {});
  for (const char* words :
       {R"(INSTREAM-ID="CC3")", R"(INSTREAM-ID="SERVICE1")", R"(,CLOSED-CAPTIONS="cc")"}) {
    EXPECT_THAT(text, HasSubstr(words));
  }
  EXPECT_THAT(text, ::testing::Not(HasSubstr("SUBTITLES")));
}

TEST(Playlist, LetsNoPlayerTakeACommentaryUnasked) {
  const Title title{.timeline = {.extent = {.end = 60}},
                    .audio_tracks = {"fra", "eng"},
                    .audio_traits = {{}, {.role = AudioRole::kCommentary}},
                    .subtitles = {{.language = "eng", .commentary = true}}};
  const std::string text = master_playlist(title, 6000, "v", {});
  EXPECT_THAT(text, HasSubstr(R"-("English (commentary)",LANGUAGE="en",URI="v/1.)-"));
  EXPECT_THAT(text, HasSubstr(R"-("English (commentary)",LANGUAGE="en",URI="v/text0.)-"));
}

TEST(Resource, ReadsOnlyTheNamesThatPlaylistsGive) {
  EXPECT_EQ(Resource::parse("key-17.ts"), (Resource{Resource::Kind::kSegment, kKeyFrames, 17}));
  for (const char* name :
       {"", "-1.m3u8", "0--1.ts", "0-99999999999.ts", "0.ts", "0-1.m3u8", "text.vtt", "text0.ts"}) {
    EXPECT_FALSE(Resource::parse(name)) << name;
  }
  EXPECT_TRUE(Resource::parse("1-2.ts")->exists_in(kTwoTracks));
  EXPECT_FALSE(Resource::parse("1-3.ts")->exists_in(kTwoTracks));
  EXPECT_FALSE(Resource::parse("2.m3u8")->exists_in(kTwoTracks));
}

}  // namespace
}  // namespace kvod::gateway::hls
