#pragma once

#include <array>
#include <cmath>
#include <optional>
#include <string>
#include <vector>

#include "base/core/bytes.h"
#include "base/core/ids.h"
#include "base/core/protection.h"
#include "base/core/time.h"
#include "base/core/timeline.h"
#include "base/core/tracks.h"
#include "base/core/units.h"

namespace kvod {

// What a guide says of a title. Whatever is empty or 0 is not known.
struct About {
  std::string series;
  std::uint32_t season = 0;
  std::uint32_t episode = 0;
  std::string rating;
  std::string summary;
  std::uint64_t poster = 0;  // its checksum

  bool operator==(const About&) const = default;
};

// When a programme was on a channel, by its guide. Its recording has some padding around that.
struct Airing {
  std::string channel;
  Date starts;
  Date ends;
  std::optional<Date> recorded_since;  // of frame 0; empty in an edition that was made of a master
  std::uint32_t revision = 0;          // rises with each correction

  bool operator==(const Airing&) const = default;
};

// When a session may begin.
struct LicenceWindow {
  std::optional<std::chrono::sys_seconds> opens;
  std::optional<std::chrono::sys_seconds> closes;

  template <typename Unit>
  bool contains(std::chrono::sys_time<Unit> date) const {
    const auto second = std::chrono::floor<std::chrono::seconds>(date);
    return (!opens || second >= *opens) && (!closes || second < *closes);
  }

  bool operator==(const LicenceWindow&) const = default;
};

// One asset of an edition that has renditions. All of them have the same timeline and the same
// sound, so a player may go from one to another at any block: see journal/renditions.md.
struct Variant {
  TitleId id{};
  std::uint32_t rate_kbps = 0;  // as in Title, like the last two
  std::uint32_t peak_kbps = 0;  // of its largest segment
  VideoTraits video;
  Rate rate = kOneStream;
  bool is_lost = false;  // only a gateway's library knows this

  bool operator==(const Variant&) const = default;
};

// One asset of a film, as the catalog lists it. The id, key, rate and pictures are the asset's own.
// The name, rights, window and copies are the film's, and so the same in all its editions.
struct Title {
  static constexpr std::size_t kUsualCopies = 3;  // and the fewest
  // So that their descriptions fit in one datagram to a box, and their keys in another.
  static constexpr std::size_t kMostRenditions = 6;
  // How far a title's busy scenes may run ahead of its rate: journal/a-rate-for-each-title.md.
  static constexpr Seconds kMostBorrowed = 0.5;

  TitleId id{};
  std::string name;
  Timeline timeline;
  Key key{};                              // opens its blocks; only admitted boxes are told it
  std::vector<std::string> audio_tracks;  // the language of each
  bool retired = false;                   // takes no new sessions
  std::size_t copies = kUsualCopies;      // at least; demand may ask for more
  TitleId first_id{};                     // of the film's first edition, unless it is that
  std::vector<std::string> labels;        // by which a token may name it
  std::vector<AudioTraits> audio_traits;  // of each track, or of none in an older title
  std::vector<SubtitleTrack> subtitles;
  CaptionServices captions;
  About about;
  LicenceWindow window;
  std::string film_id;                     // given at ingest; a rename does not change it
  std::vector<std::string> aliases;        // the film's earlier ids, which tokens may still name
  FrameIndex place_shift = 0;              // a stored place plus this is a frame of this edition
  std::chrono::milliseconds retired_at{};  // since 1970, if it is retired
  Rate rate = kOneStream;                  // what one viewer's play of its asset takes
  std::optional<Protection> protection;    // the film's, so the same in all its editions
  std::chrono::milliseconds protection_set_at{};  // or taken away; it tells which node is behind
  std::uint32_t rate_kbps = 0;                    // the same as ingest measured it, or else 0
  VideoTraits video;
  // If its edition has renditions: the main asset, and then those from the best to the least.
  std::vector<Variant> variants;
  FrameIndex missing_frames = 0;  // for which its feed or master had no picture
  std::optional<Airing> airing;

  Seconds missing() const { return timeline.time_of(missing_frames); }
  // Where a viewer with no place begins.
  FrameIndex opening_frame() const {
    if (!airing || !airing->recorded_since) return 0;
    return timeline.extent.clamp(
        timeline.frame_at(to_seconds(airing->starts - *airing->recorded_since)));
  }
  // Whether only padding is left, so that a viewer who has got there has finished.
  bool is_over_at(FrameIndex frame) const {
    return airing && airing->recorded_since &&
           timeline.time_of(frame) >= to_seconds(airing->ends - *airing->recorded_since);
  }

  // The catalog keeps kbit/s, since an operator may change the size of a stream. Leases count in
  // thousandths of a stream, and a box takes no title for less than a hundredth.
  void count_in_streams_of(double stream_kbps) {
    if (rate_kbps == 0) return;
    const auto in_streams = [stream_kbps](std::uint32_t kbps) {
      return from_streams(std::max(10.0, std::ceil(1000.0 * kbps / stream_kbps)) / 1000);
    };
    rate = in_streams(rate_kbps);
    for (Variant& variant : variants) variant.rate = in_streams(variant.rate_kbps);
  }

  // An edition is known by its main asset. Grants, attachments and commands all name that one.
  TitleId edition_id() const { return variants.empty() ? id : variants.front().id; }
  bool is_rendition() const { return id != edition_id(); }
  const Variant* find_variant(TitleId asset) const {
    const auto found = std::ranges::find(variants, asset, &Variant::id);
    return found == variants.end() ? nullptr : &*found;
  }
  bool shares_edition_with(TitleId asset) const {
    return asset == id || find_variant(asset) != nullptr;
  }
  std::vector<TitleId> assets_of_edition() const {
    std::vector<TitleId> assets(std::max<std::size_t>(1, variants.size()), id);
    std::ranges::transform(variants, assets.begin(), &Variant::id);
    return assets;
  }
  // The key is left as it was.
  void become(const Variant& variant) {
    id = variant.id;
    rate = variant.rate;
    rate_kbps = variant.rate_kbps;
    video = variant.video;
  }

  AudioTraits audio(std::size_t track) const {
    return track < audio_traits.size() ? audio_traits[track] : AudioTraits{};
  }
  // A block has a stream for each audio track, and then a twin in stereo AAC for each that is not
  // AAC, since not every player decodes Dolby's formats. This is the track or its twin.
  std::size_t aac_stream(std::size_t track) const {
    return audio(track).codec == AudioCodec::kAac ? track : streams_before_twin_of(track);
  }
  std::size_t audio_streams() const { return streams_before_twin_of(audio_tracks.size()); }

  // Positions and bookmarks are stored under this, so that they outlive the asset.
  FilmKey film_key() const { return first_id == TitleId{} ? id : first_id; }
  TitleId viewings_id() const { return film_key(); }

  bool operator==(const Title&) const = default;

 private:
  std::size_t streams_before_twin_of(std::size_t track) const {
    std::size_t streams = audio_tracks.size();
    while (track-- > 0) streams += audio(track).codec == AudioCodec::kAac ? 0 : 1;
    return streams;
  }
};

}  // namespace kvod
