#include "film/capture/cut/tracks.h"

#include "film/ingest/read/decoder.h"
#include "film/ingest/read/language.h"

namespace kvod::capture {
namespace {

using Source = Format::Source;

constexpr std::size_t kMostTracks = 4;

std::uint32_t role_of(int disposition) { return raw(ingest::role_of_disposition(disposition)); }

ingest::Stream survey(const SoundStream& listed, const Backlog& sound, Date until) {
  ingest::Stream stream{.disposition = listed.marks.disposition};
  stream.sound.second_language = listed.marks.second_language;
  std::optional<ingest::Decoder> decoder;
  AVCodecID codec = AV_CODEC_ID_NONE;
  for (const FeedPacket& packet : sound.packets()) {
    if (packet.arrival > until) break;
    if (!packet.sound_track || packet.lineup->at(*packet.sound_track) != listed) continue;
    if (std::exchange(codec, packet.codec) != packet.codec || !decoder) {
      decoder.emplace(codec, listed.extradata);
    }
    const bool is_dual = ingest::is_dual_mono(codec, av::to_bytes(*packet.coded));
    decoder->send(packet.coded.get());
    while (const av::Owned<AVFrame> frame = decoder->receive()) {
      if (stream.sound.channels.empty()) {
        stream.disposition |= ingest::disposition_of(decoder->codec().audio_service_type);
      }
      ingest::note_channels(*frame, decoder->codec(), is_dual, stream.sound);
    }
  }
  return stream;
}

// The channels of each track that a stream makes. Data, which would play as noise, makes none.
std::vector<Source::Channels> divide(const ingest::Stream::Sound& sound) {
  if (sound.channels.empty()) return {Source::ALL};
  const std::vector<ingest::ChannelMeter>& meters = sound.meters.at(sound.usual_channels());
  const auto is_sound = [](const ingest::ChannelMeter& each) {
    return !each.is_data() && !each.is_silent();
  };
  const bool has_sound = std::ranges::any_of(meters, is_sound);
  if (!has_sound && std::ranges::any_of(meters, &ingest::ChannelMeter::is_data)) return {};
  // A programme may open in silence, which does not show that its sides differ.
  const bool can_tell = has_sound || (sound.dual_mono > 0 && !sound.second_language.empty());
  if (meters.size() == 2 && can_tell && ingest::has_two_programmes(sound, meters[0], meters[1])) {
    return {Source::FIRST, Source::SECOND};
  }
  return {Source::ALL};
}

// Gives each track the best stream that no other has.
class Router {
 public:
  Router(const Format& format, const Lineup& lineup)
      : format_(format), lineup_(lineup), routes_(format.audio_tracks_size()) {}

  // As in a file, a stream that is only labelled anew stays its track, and another language is
  // better than silence where the whole programme has changed.
  Routes route() && {
    pair_off([](Likeness same) { return same.language && same.role && same.pid; });
    pair_off([](Likeness same) { return same.language && same.role; });
    pair_off([](Likeness same) { return same.pid; });
    const bool is_all_new = std::ranges::none_of(routes_, &std::optional<Route>::has_value);
    pair_off([&](Likeness same) { return same.role && (is_all_new || same.unknown_language); });
    pair_off([&](Likeness /*same*/) { return is_all_new; });
    for (int second = 1; second < format_.audio_tracks_size(); ++second) {
      std::optional<Route>& first = routes_[second - 1];
      if (source_of(second).channels() != Source::SECOND || routes_[second] || !first) continue;
      first->channel = 0;
      routes_[second] = Route{first->stream, 1};
    }
    return std::move(routes_);
  }

 private:
  struct Likeness {
    bool pid = false;
    bool language = false;
    bool role = false;
    bool unknown_language = false;  // of either
  };

  const Source& source_of(int track) const {
    return track < format_.audio_sources_size() ? format_.audio_sources(track)
                                                : Source::default_instance();
  }

  Likeness compare(int track, const SoundStream& stream) const {
    const std::string& language = format_.audio_tracks(track);
    return {
        source_of(track).pid() == stream.pid, language == stream.marks.language,
        format_.audio_sources().empty() ||
            source_of(track).listed_role() == role_of(stream.marks.disposition),
        language == ingest::kUnknownLanguage || stream.marks.language == ingest::kUnknownLanguage};
  }

  void pair_off(const std::function<bool(Likeness)>& suffices) {
    for (int track = 0; track < format_.audio_tracks_size(); ++track) {
      for (std::size_t stream = 0; stream < lineup_.size() && !routes_[track]; ++stream) {
        const auto has_it = [stream](const auto& route) {
          return route && route->stream == stream;
        };
        if (std::ranges::none_of(routes_, has_it) && suffices(compare(track, lineup_[stream]))) {
          routes_[track] = Route{stream};
        }
      }
    }
  }

  const Format& format_;
  const Lineup& lineup_;
  Routes routes_;
};

}  // namespace

void choose_tracks(const Lineup& lineup, const Backlog& sound, Date until, Format& format) {
  std::vector<std::pair<std::string, Source>> tracks;
  for (const SoundStream& listed : lineup) {
    const ingest::Stream stream = survey(listed, sound, until);
    for (const Source::Channels channels : divide(stream.sound)) {
      auto& [language, source] = tracks.emplace_back(listed.marks.language, Source());
      if (channels == Source::SECOND) {
        language = ingest::language_code(listed.marks.second_language);
      }
      source.set_pid(listed.pid);
      source.set_listed_role(role_of(listed.marks.disposition));
      source.set_role(role_of(stream.disposition));
      source.set_channels(channels);
      source.set_unheard(stream.sound.channels.empty());
    }
  }
  std::ranges::stable_sort(tracks, {}, [](const auto& track) {
    return std::pair(track.second.role() != raw(AudioRole::kMain), track.second.unheard());
  });
  tracks.resize(std::min(tracks.size(), kMostTracks));
  for (const auto& [language, source] : tracks) {
    format.add_audio_tracks(language);
    *format.add_audio_sources() = source;
  }
}

Routes route_tracks(const Format& format, const Lineup& lineup) {
  return Router(format, lineup).route();
}

}  // namespace kvod::capture
