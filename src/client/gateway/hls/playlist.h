#pragma once

#include <optional>
#include <string>

#include "client/gateway/hls/package.h"

// The playlists of HLS (RFC 8216), and the names that they give to things.
namespace kvod::gateway::hls {

using SegmentIndex = std::int32_t;
inline constexpr Rendition kKeyFrames = -1;  // the first picture of each segment, for trick play
inline constexpr SegmentIndex kWholeTrack = -1;  // of subtitles, for a page's own <track>

using VariantIndex = std::int32_t;  // into Title::variants; 0 for a title that has none

// The title as each of its variants in turn, or else just as it is.
std::vector<Title> variants_of(const Title& title);
std::vector<VariantIndex> variants_on_offer(const Title& title);  // those that are not lost

// A film's division into segments of whole blocks.
class Segments {
 public:
  // Keeps the reference.
  explicit Segments(const Timeline& timeline);

  SegmentIndex count() const { return of_block(timeline_.blocks() - 1) + 1; }
  SegmentIndex of_block(BlockIndex block) const { return block / blocks_each_; }
  SegmentIndex at(Seconds position) const;
  Seconds usual_length() const { return timeline_.start_of(blocks_each_); }

  // For `count()`, these give the film's end.
  BlockIndex first_block(SegmentIndex segment) const;
  Seconds start_of(SegmentIndex segment) const;

 private:
  const Timeline& timeline_;
  BlockIndex blocks_each_;
};

// How a resource's film is wrapped.
struct Form {
  enum class Container : std::uint8_t { kTransportStream, kMp4 };

  static Form mp4_of(const Title& title);
  bool is_mp4() const { return container == Container::kMp4; }
  bool operator==(const Form&) const = default;

  Container container = Container::kTransportStream;
  // Of the title's protection, or 0. Under the old names, new keys would give a player noise.
  std::uint32_t checksum = 0;
};

struct Resource {
  enum class Kind : std::uint8_t {
    kMaster,
    kPlaylist,
    kSegment,
    kSubtitlePlaylist,
    kSubtitles,
    kManifest,  // this and the rest are only for MP4
    kHeader,
    kKey,      // that of its rendition
    kLicence,  // all keys; it is no file
  };

  Kind kind = Kind::kMaster;
  Rendition rendition = kMainRendition;  // or the track of subtitles
  SegmentIndex segment = 0;              // of subtitles, the first that they span, or kWholeTrack
  Form form;
  VariantIndex variant = 0;  // only pictures have any other, since all have the same sound

  // From "index.m3u8", "0.m3u8", "key.m3u8", "0-17.ts", "text0.m3u8", "text0-16.vtt", "text0.vtt"
  // and the like. For MP4: "cmaf.m3u8", "manifest.mpd", "cmaf0_1.mp4", "cmaf0_1-17.m4s".
  // Other variants than the first have such as "v2_0.m3u8" and "cmaf0_v2_0-17.m4s".
  static std::optional<Resource> parse(std::string_view file_name);
  std::string file_name() const;
  bool begins_viewing() const { return kind == Kind::kMaster || kind == Kind::kManifest; }
  bool is_of_pictures() const {
    return rendition <= kMainRendition &&
           (kind == Kind::kPlaylist || kind == Kind::kSegment || kind == Kind::kHeader);
  }
  bool exists_in(const Title& title) const;
  bool operator==(const Resource&) const = default;
};

// Where a player is to begin.
struct Start {
  Seconds position = 0;
  bool trim = false;  // leaves out the segments before it, for a player that ignores EXT-X-START
  // Of a live edition: the segments that can be had so far. Its players would begin at the last.
  std::optional<SegmentIndex> recorded;

  std::string tag() const;  // empty if none is needed
};

// A player that heeds content steering reads this every few seconds, even in a pause. There is only
// one pathway: it is there so that the gateway notices when the player has gone.
inline constexpr std::string_view kSteeringName = "steering.json";
inline constexpr std::string_view kSteeringManifest =
    R"({"VERSION":1,"TTL":4,"PATHWAY-PRIORITY":["."]})";

// `folder` leads from the master playlist to the viewing's other resources.
std::string master_playlist(const Title& title, double kbps, std::string_view folder, Start start,
                            Form form = {});
std::string media_playlist(const Title& title, Rendition rendition, Start start, Form form = {},
                           VariantIndex variant = 0);
// A segment of subtitles spans four of the picture's. Given one as long as the film, VLC shows
// nothing for as long as the part that it was told to skip.
std::string subtitle_playlist(const Title& title, Rendition track, Start start, Form form = {});
// The cues of a whole track that show in that segment.
std::string subtitle_segment(std::string_view webvtt, const Timeline& timeline, SegmentIndex first,
                             Form form = {});

}  // namespace kvod::gateway::hls
