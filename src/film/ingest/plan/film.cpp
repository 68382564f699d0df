#include "film/ingest/plan/film.h"

#include <algorithm>

#include "film/ingest/plan/clock.h"
#include "film/ingest/plan/fit.h"
#include "film/ingest/plan/frame_rate.h"
#include "film/ingest/plan/scans.h"
#include "film/ingest/read/language.h"
#include "service/store/format/values.h"

namespace kvod::ingest {
namespace {

// A recording begins with sound whose pictures cannot be decoded, and ends between packets. Sound
// that reaches further beyond the picture than that is meant.
constexpr Seconds kLongestRaggedStart = 2;
constexpr Seconds kLongestRaggedEnd = 0.5;
constexpr Seconds kWorthNaming = 0.1;

template <typename... Args>
void note(Film& film, fmt::format_string<Args...> format, Args&&... args) {
  film.changes.push_back(fmt::format(format, std::forward<Args>(args)...));
}

Track all_sound(const Tracks& tracks) {
  Track streams;
  for (const SoundTrack& track : tracks.sound) {
    for (Stream* stream : track.streams()) {
      if (std::ranges::count(streams, stream) == 0) streams.push_back(stream);
    }
  }
  return streams;
}

Track all_streams(const Tracks& tracks) {
  Track streams = all_sound(tracks);
  streams.insert(streams.begin(), tracks.picture.begin(), tracks.picture.end());
  return streams;
}

std::vector<Stamps*> stamps_of(const Track& streams) {
  std::vector<Stamps*> stamps;
  for (Stream* stream : streams) stamps.push_back(&stream->stamps);
  return stamps;
}

std::vector<Stamp*> cues_of(const Tracks& tracks) {
  std::vector<Stamp*> stamps;
  for (Stream* stream : tracks.subtitles) {
    for (Cue& cue : stream->cues) stamps.push_back(&cue.stamp);
  }
  return stamps;
}

void require_usable(const Film& film, const Survey& survey) {
  const Stream& picture = *film.tracks.picture[0];
  if (2 * picture.errors > picture.packets) {
    throw Error("most of the pictures in {} are damaged", picture.name);
  }
  if (!std::ranges::all_of(film.tracks.sound, &SoundTrack::silent)) return;
  for (const Stream& stream : survey.streams) {
    if (stream.type == AVMEDIA_TYPE_AUDIO && stream.stamps.empty() &&
        stream.programmes == picture.programmes) {
      throw Error("its only sound, {}, cannot be decoded", stream.name);
    }
  }
}

const char* why_dropped(const Stream& stream, const Stream& picture) {
  if (stream.type == AVMEDIA_TYPE_SUBTITLE) return "it has no text that can be read";
  if (stream.type != AVMEDIA_TYPE_VIDEO && stream.type != AVMEDIA_TYPE_AUDIO) {
    return "only picture, sound and subtitles are kept";
  }
  if (stream.programmes != picture.programmes) return "it belongs to another programme";
  return stream.type == AVMEDIA_TYPE_VIDEO ? "it is not the main picture" : "it cannot be decoded";
}

void note_tracks(Film& film, const Survey& survey) {
  const Track kept = all_streams(film.tracks);
  for (const Stream& stream : survey.streams) {
    if (!stream.cues.empty()) {
      if (stream.errors > 0) {
        note(film, "dropped {} cues of {} that are damaged or not in UTF-8", stream.errors,
             stream.name);
      }
    } else if (std::ranges::count(kept, &stream) == 0) {
      if (std::ranges::count(film.tracks.heard, &stream) > 0) continue;  // named by its channels
      note(film, "dropped {}: {}", stream.name, why_dropped(stream, *kept[0]));
    } else if (stream.errors > 0) {
      note(film, "hid damage in {} frames of {}", stream.errors, stream.name);
    }
  }
  for (const Stream* stream : film.tracks.picture) {
    // An interlaced frame may come as two packets.
    const std::int64_t unshown = stream->packets - std::ssize(stream->stamps);
    if (unshown > 0 && !stream->pictures.marks_fields) {
      note(film, "dropped {} pictures of {} that are hidden or cannot be decoded", unshown,
           stream->name);
    }
  }
  if (survey.skipped_bytes > 0) note(film, "skipped {} bytes of damage", survey.skipped_bytes);
  if (survey.has_chapters) note(film, "dropped the chapters");
  if (kept[0]->pictures.dolby_vision) note(film, "dropped the Dolby Vision data");

  std::vector<Track> tracks;
  tracks.reserve(film.tracks.sound.size() + 1);
  for (const SoundTrack& track : film.tracks.sound) tracks.push_back(track.feeds[0].streams);
  if (!std::ranges::is_sorted(tracks, {}, [](const Track& track) { return track[0]->index; })) {
    note(film, "reordered the audio tracks: the first is {}", tracks[0][0]->name);
  }
  tracks.push_back(film.tracks.picture);
  for (const Track& track : tracks) {
    for (const Stream* stream : std::span(track).subspan(1)) {
      note(film, "joined {} to {}, as they take turns", stream->name, track[0]->name);
    }
  }
}

void set_clock(Film& film, bool broadcast) {
  const Track streams = all_streams(film.tracks);
  std::map<const Stream*, int> strays;
  for (Stream* stream : streams) strays[stream] = mend_strays(stream->stamps, broadcast);
  for (Stream* stream : streams) {
    if (!broadcast) strays[stream] += mend_far_ends(stream->stamps, stamps_of(streams));
    if (strays[stream] > 0) {
      note(film, "corrected {} stray timestamps in {}", strays[stream], stream->name);
    }
  }
  const Track sound = all_sound(film.tracks);
  if (const int joins = join_reels(stamps_of(film.tracks.picture), stamps_of(sound),
                                   cues_of(film.tracks), broadcast)) {
    note(film, "closed {} jumps of the clock", joins);
  }
}

void set_length(Film& film) {
  film.length = extent_of(film.tracks.picture).second;
  const auto [first_sound, last_sound] = extent_of(all_sound(film.tracks));
  if (const Seconds more = last_sound - film.length; more > kLongestRaggedEnd) {
    film.length = last_sound;
    note(film, "held the last picture for {:.1f} s, until the sound ends", more);
  } else if (more > kWorthNaming) {
    note(film, "dropped {:.1f} s of sound after the last picture", more);
  }
  if (const Seconds lead = -first_sound; lead > kLongestRaggedStart) {
    const Seconds delay = std::ceil(lead * av_q2d(film.rate)) / av_q2d(film.rate);
    for (Stream* stream : all_streams(film.tracks)) {
      for (Stamp& stamp : stream->stamps) stamp.time += delay;
    }
    for (Stamp* cue : cues_of(film.tracks)) cue->time += delay;
    for (Gap& gap : film.gaps) gap = {gap.start + delay, gap.end + delay};
    film.length += delay;
    note(film, "showed the first picture {:.1f} s early, from when the sound begins", lead);
  } else if (lead > kWorthNaming) {
    note(film, "dropped {:.1f} s of sound before the first picture", lead);
  }
  if (film.length > kLongestFilm) throw Error("it is longer than 24 hours");
}

void add_subtitles(Film& film, SubtitleTrack track, const Cues& cues, std::string_view name) {
  std::string webvtt = to_webvtt(cues, film.length);
  if (webvtt.size() > store::kMostAttachmentBytes) {
    note(film, "dropped {}: it has over {} bytes of text", name, store::kMostAttachmentBytes);
  } else {
    film.subtitles.push_back({std::move(track), std::move(webvtt)});
  }
}

void set_subtitles(Film& film) {
  for (const Stream* stream : film.tracks.subtitles) {
    const auto has = [&](int flag) { return (stream->disposition & flag) != 0; };
    add_subtitles(film,
                  {stream->language, has(AV_DISPOSITION_FORCED),
                   has(AV_DISPOSITION_HEARING_IMPAIRED), has(AV_DISPOSITION_COMMENT)},
                  stream->cues, stream->name);
  }
}

// A browser has no decoder for closed captions, so each channel is also kept as subtitles.
void set_captions(Film& film) {
  for (const Stream* stream : film.tracks.picture) {
    film.captions.cea608 |= stream->pictures.captions.services().cea608;
    film.captions.cea708 |= stream->pictures.captions.services().cea708;
  }
  for (std::size_t channel = 0; channel < CaptionReader::kChannels; ++channel) {
    if ((film.captions.cea608 >> channel & 1) == 0) continue;
    Cues cues;
    for (const Stream* stream : film.tracks.picture) {
      std::ranges::move(
          cues_of_captions(stream->pictures.captions.keystrokes(channel), stream->stamps),
          std::back_inserter(cues));
    }
    const std::string service = CaptionServices{.cea608 = 1U << channel}.names()[0];
    add_subtitles(
        film, {.language = kUnknownLanguage, .hearing_impaired = true, .caption_service = service},
        cues, "the web page's copy of " + service);
  }
}

void set_gaps(Film& film, const Survey& survey, Gaps choice) {
  std::vector<Gap> gaps = find_gaps(film.tracks, survey);
  if (gaps.empty()) return;
  if (choice == Gaps::kRefuse && !are_brief(gaps, extent_of(film.tracks.picture).second)) {
    throw Error(
        "it is damaged: {}. With --gaps mark viewers see FILM MISSING there; if the picture is "
        "meant to stand still or skip, use --gaps hide",
        describe(gaps));
  }
  note(film, "{} that {}", choice == Gaps::kHide ? "hid" : "told viewers", describe(gaps));
  if (choice != Gaps::kHide) film.gaps = std::move(gaps);
}

// PQ is absolute, so a picture must not get brighter because its reel has a lower peak.
double peak_nits_of(const Track& picture) {
  constexpr double kWhite = 203;  // ITU-R BT.2408
  constexpr double kUsual = 1000;
  constexpr double kMost = 10'000;
  double peak = 0;
  for (const Stream* stream : picture) peak = std::max(peak, stream->pictures.peak_nits);
  return peak > 0 ? std::clamp(peak, kWhite, kMost) : kUsual;
}

// The largest format that has a fair share of the time. Advertisements and idents do not decide.
PictureFormat main_format(const Track& picture) {
  std::vector<std::pair<PictureFormat, Seconds>> formats;
  for (const Stream* stream : picture) {
    for (const auto& [format, time] : stream->pictures.formats) {
      auto known = std::ranges::find(formats, format, &std::pair<PictureFormat, Seconds>::first);
      if (known == formats.end()) known = formats.emplace(known, format, 0);
      known->second += time;
    }
  }
  const Seconds longest =
      std::ranges::max(formats, {}, &std::pair<PictureFormat, Seconds>::second).second;
  return std::ranges::max(formats, {},
                          [longest](const auto& each) {
                            return std::tuple(4 * each.second >= longest, each.first.area(),
                                              each.second);
                          })
      .first;
}

}  // namespace

Film find_film(Survey& survey, const Choices& choices) {
  Film film;
  film.tracks = choose_tracks(survey, choices, film.changes);
  require_usable(film, survey);
  note_tracks(film, survey);
  for (Stream* stream : film.tracks.picture) {
    settle_scans(*stream, choices.scan, film.changes);
    if (choices.gaps != Gaps::kHide) continue;
    for (Stamp& stamp : stream->stamps) stamp.after_loss = false;
  }
  set_clock(film, survey.broadcast);
  set_gaps(film, survey, choices.gaps);
  film.rate = usable_rate(natural_rate(film.tracks.picture));
  set_length(film);
  set_subtitles(film);
  set_captions(film);
  film.peak_nits = peak_nits_of(film.tracks.picture);
  film.format = main_format(film.tracks.picture);
  film.turn = film.tracks.picture[0]->pictures.turn;
  return film;
}

// Many packages round their Run_Time to the minute.
void require_run_time(Film& film, Seconds run_time) {
  const Seconds rounding = std::fmod(run_time, 60) == 0 ? std::min(60.0, run_time / 3) : 2;
  if (std::abs(film.length - run_time) <= std::max(rounding, run_time / 100)) return;
  if (film.length < run_time) {
    throw Error("it is cut short: it lasts {:.0f} s, and its package's Run_Time is {:.0f} s",
                film.length, run_time);
  }
  note(film, "kept all {:.0f} s, though its package's Run_Time is {:.0f} s", film.length, run_time);
}

}  // namespace kvod::ingest
