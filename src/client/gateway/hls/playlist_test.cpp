#include "client/gateway/hls/playlist.h"

#include <gmock/gmock.h>

namespace kvod::gateway::hls {
namespace {

using ::testing::HasSubstr;

const Title kTwoTracks{.timeline = {.frames = 60}, .audio_tracks = {"und", "fr\"\na"}};

TEST(Playlist, ListsEveryFrameOnce) {
  EXPECT_EQ(media_playlist(kTwoTracks, 1, {1.5}, {}),
            "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:1\n"
            "#EXT-X-MEDIA-SEQUENCE:0\n#EXT-X-START:TIME-OFFSET=1.500,PRECISE=YES\n"
            "#EXTINF:0.960000,\n1-0.ts\n#EXTINF:0.960000,\n1-1.ts\n#EXTINF:0.480000,\n1-2.ts\n"
            "#EXT-X-ENDLIST\n");
  EXPECT_THAT(media_playlist(kTwoTracks, 0, {1.5, true}, {}),
              HasSubstr("SEQUENCE:1\n#EXTINF:0.960000,\n0-1.ts\n"));
}

TEST(Playlist, KeepsALanguageInsideItsQuotes) {
  EXPECT_THAT(master_playlist(kTwoTracks, 6000, "key", {}),
              HasSubstr("NAME=\"Audio 2 (fra)\",LANGUAGE=\"fra\",AUTOSELECT=YES,URI=\"key/1.m3u8"));
}

TEST(Resource, ReadsOnlyTheNamesThatPlaylistsGive) {
  EXPECT_EQ(Resource::parse("key-17.ts"), (Resource{Resource::Kind::kSegment, kKeyFrames, 17}));
  for (const char* name : {"", "-1.m3u8", "0--1.ts", "0-99999999999.ts", "0.ts", "0-1.m3u8"}) {
    EXPECT_FALSE(Resource::parse(name)) << name;
  }
  EXPECT_TRUE(Resource::parse("1-2.ts")->exists_in(kTwoTracks));
  EXPECT_FALSE(Resource::parse("1-3.ts")->exists_in(kTwoTracks));
  EXPECT_FALSE(Resource::parse("2.m3u8")->exists_in(kTwoTracks));
}

}  // namespace
}  // namespace kvod::gateway::hls
