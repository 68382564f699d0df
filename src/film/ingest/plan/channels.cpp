#include "film/ingest/plan/channels.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>

#include "film/ingest/read/language.h"
#include "film/ingest/read/sound_marks.h"

namespace kvod::ingest {
namespace {

// SMPTE 320 and ITU-R BR.1384 put 5.1 in this order, and stereo is its start.
constexpr std::array kUsualOrder{AV_CHAN_FRONT_LEFT,    AV_CHAN_FRONT_RIGHT, AV_CHAN_FRONT_CENTER,
                                 AV_CHAN_LOW_FREQUENCY, AV_CHAN_BACK_LEFT,   AV_CHAN_BACK_RIGHT,
                                 AV_CHAN_SIDE_LEFT,     AV_CHAN_SIDE_RIGHT};
constexpr std::size_t kSurround = 6;
constexpr std::size_t kLcrs = 4;  // the cinema's surround before 5.1
constexpr std::size_t kCentre = 2;
constexpr std::size_t kEffects = 3;

using Form = Stream::Sound::Form;

struct Channel {
  int number = 0;  // in the whole master, from 1
  const Track* track = nullptr;
  const Stream* stream = nullptr;  // the track's longest
  int index = 0;                   // in the stream
  const ChannelMeter* meter = nullptr;
  AVChannel speaker = AV_CHAN_UNKNOWN;

  int siblings() const { return stream->sound.usual_channels(); }
  bool is_labelled() const { return speaker != AV_CHAN_UNKNOWN; }
  bool is_plain() const { return stream->sound.has_plain_labels(); }
  bool is(Form form) const { return stream->sound.form == form; }
  bool is_discrete() const {
    return is(Form::kDiscrete) || (is(Form::kLossless) && siblings() == 1);
  }
  bool is_unexplained() const {
    return is_labelled() ? is_plain() : is_discrete() || siblings() <= 2;
  }
  bool is_downmix() const {
    return speaker == AV_CHAN_STEREO_LEFT || speaker == AV_CHAN_STEREO_RIGHT;
  }
  bool is_sound() const { return !meter->is_silent() && !meter->is_data(); }
  bool is_full_range() const { return is_sound() && !meter->is_only_bass(); }
  bool may_join(const Channel& other) const {
    const std::string language = language_of(*track);
    const std::string others = language_of(*other.track);
    return role_of(*track) == role_of(*other.track) &&
           (language == others || language == kUnknownLanguage || others == kUnknownLanguage);
  }
};
using Channels = std::span<const Channel>;

std::vector<Channel> channels_of(const std::vector<Track>& tracks) {
  std::vector<Channel> channels;
  for (const Track& track : tracks) {
    const Stream& stream = longest_of(track);
    const Stream::Sound& sound = stream.sound;
    const int count = sound.usual_channels();
    for (int index = 0; index < count; ++index) {
      channels.push_back(
          {static_cast<int>(channels.size()) + 1, &track, &stream, index,
           &sound.meters.at(count)[index],
           std::ssize(sound.speakers) == count ? sound.speakers[index] : AV_CHAN_UNKNOWN});
    }
  }
  // A name such as "FR" may be a language's, and is no speaker's if it is the only one.
  const auto names_a_speaker = [](const Channel& each) {
    return each.is_labelled() && !each.is_plain();
  };
  if (std::ranges::count_if(channels, names_a_speaker) == 1) {
    std::ranges::find_if(channels, names_a_speaker)->speaker = AV_CHAN_UNKNOWN;
  }
  return channels;
}

std::string name_of(Channels channels) {
  std::vector<int> numbers;
  for (const Channel& channel : channels) numbers.push_back(channel.number);
  return fmt::format("audio channel{} {}", numbers.size() > 1 ? "s" : "", fmt::join(numbers, ","));
}

SoundTrack unfed(Channels channels) {
  const auto named = std::ranges::find_if(
      channels, [](const Channel& each) { return language_of(*each.track) != kUnknownLanguage; });
  return {.language = named == channels.end() ? kUnknownLanguage : language_of(*named->track),
          .role = role_of(*channels[0].track),
          .silent = std::ranges::none_of(channels, &Channel::is_sound)};
}

SoundTrack routed(Channels channels, const std::function<AVChannel(std::size_t)>& speaker_of) {
  SoundTrack track = unfed(channels);
  for (std::size_t at = 0; at < channels.size(); ++at) {
    auto feed = std::ranges::find(track.feeds, *channels[at].track, &SoundTrack::Feed::streams);
    if (feed == track.feeds.end()) {
      feed = track.feeds.insert(feed, {.streams = *channels[at].track});
    }
    feed->routes.push_back(
        {channels[at].index, channels.size() == 1 ? AV_CHAN_FRONT_CENTER : speaker_of(at)});
  }
  return track;
}

SoundTrack in_usual_order(Channels channels) {
  return routed(channels, [](std::size_t at) { return kUsualOrder.at(at); });
}

SoundTrack as_labelled(Channels channels) {
  return routed(channels, [&](std::size_t at) {
    const AVChannel speaker = channels[at].speaker;
    if (!channels[at].is_downmix()) return speaker;
    return speaker == AV_CHAN_STEREO_LEFT ? AV_CHAN_FRONT_LEFT : AV_CHAN_FRONT_RIGHT;
  });
}

std::size_t count_sound(Channels channels) {
  return std::ranges::count_if(channels, &Channel::is_sound);
}

// Whether they are enough to have a centre, and one of them looks like a surround mix's channel of
// effects. That has only bass, or is silent and is not one of a spare pair.
bool show_surround(Channels channels) {
  const auto is_bass = [](const Channel& each) { return each.meter->is_only_bass(); };
  const std::size_t heard = count_sound(channels);
  return heard > kCentre && std::ranges::any_of(channels, &Channel::is_full_range) &&
         (std::ranges::any_of(channels, is_bass) || (channels.size() - heard) % 2 == 1);
}

// Whether the sound of six or more channels shows that their effects are not the fourth, or that
// their centre lies between the sides, as in the cinema.
bool belie_usual_order(Channels channels) {
  const ChannelMeter& left = *channels[0].meter;
  return (channels[kEffects].is_full_range() && show_surround(channels)) ||
         (left.carries(*channels[kCentre].meter) && !left.carries(*channels[1].meter) &&
          !channels[1].meter->carries(*channels[kCentre].meter));
}

// A centre has as much in common with one side as with the other. Whether that is clearly truer of
// the third channel than of the second, which is the centre in the cinema's order.
bool show_third_as_centre(Channels channels) {
  constexpr double kMargin = 0.2;
  const auto common = [&](std::size_t one, std::size_t other) {
    return channels[one].meter->correlation_with(*channels[other].meter);
  };
  return std::abs(common(0, 1) - common(1, 2)) > std::abs(common(0, 2) - common(1, 2)) + kMargin;
}

// Whether a mono stream may hold the dialogue that the channels beside it lack. Compressed stereo
// is a finished mix, unless there are enough channels beside it for surround.
bool may_be_the_centre(Channels mix, Channels peers) {
  const std::size_t heard = count_sound(peers);
  if (mix.size() != 1 || heard <= kCentre) return false;
  const Channel& first = *std::ranges::find_if(
      peers, [&](const Channel& each) { return each.is_sound() && each.number != mix[0].number; });
  const bool is_finished = first.is(Form::kCompressed) && first.siblings() == 2 &&
                           first.number < mix[0].number && heard < kSurround - 1;
  return !is_finished && !first.meter->carries(*mix[0].meter);
}

// Takes the master's channels from first to last. Each rule takes some from the front of the rest,
// or says that it does not apply.
class Arranger {
 public:
  Arranger(Channels channels, Changes& changes) : all_(channels), changes_(changes) {}

  std::vector<SoundTrack> arrange() {
    while (!rest_.empty()) {
      if (take_data() || take_labelled() || take_surround() || take_two_programmes() ||
          take_stream() || take_silence() || take_pair() || take_mono()) {
        continue;
      }
      std::vector<Channel> doubtful = candidates();
      std::erase_if(doubtful, [&](const Channel& each) { return each.number < rest_[0].number; });
      refuse(doubtful);
    }
    for (const Channels mix : presumed_) require_whole(mix);
    const auto is_the_films = [](const SoundTrack& track) {
      return !track.silent && track.role == AudioRole::kMain;
    };
    if (!data_.empty() && std::ranges::none_of(tracks_, is_the_films)) {
      throw Error(
          "its only sound, in {}, is data such as Dolby E and not PCM: use a master in which that "
          "is decoded",
          name_of(data_));
    }
    if (!data_.empty()) note("dropped {}: data such as Dolby E, and not PCM", data_);
    if (!silence_.empty()) note("dropped {}: silent throughout", silence_);
    return std::move(tracks_);
  }

 private:
  void note(fmt::format_string<std::string> format, Channels channels) {
    changes_.push_back(fmt::format(format, name_of(channels)));
  }

  Channels take(std::size_t count) {
    return std::exchange(rest_, rest_.subspan(count)).first(count);
  }

  // Takes one or two channels for a whole mix, which no label says that they are.
  Channels presume(std::size_t count) { return presumed_.emplace_back(take(count)); }

  std::vector<Channel> presumed_beside(const Channel& channel) const {
    std::vector<Channel> found;
    for (const Channels mix : presumed_) {
      if (mix[0].may_join(channel)) found.insert(found.end(), mix.begin(), mix.end());
    }
    return found;
  }

  // A surround mix may be spread over streams in any order, and a part of it has no dialogue. So
  // no channels beside this mix may show one. Where a studio's are enough for one, even with no
  // effects, this mix must prove to be stereo.
  void require_whole(Channels mix) const {
    if (count_sound(mix) == 0) return;
    const std::vector<Channel> peers = presumed_beside(mix[0]);
    const std::size_t enough = mix[0].is(Form::kDiscrete) ? kLcrs : kSurround - 1;
    const bool needs_proof = !mix[0].is(Form::kCompressed) && count_sound(peers) >= enough;
    const bool is_stereo = mix.size() == 2 && mix[0].meter->sounds_like(*mix[1].meter);
    if (show_surround(peers) || (needs_proof && !is_stereo) || may_be_the_centre(mix, peers)) {
      refuse(peers);
    }
  }

  // The channels of the next stream, if none of them has been taken.
  Channels next_stream() const {
    return rest_[0].index == 0 ? rest_.first(rest_[0].siblings()) : Channels();
  }

  bool take_data() {
    if (!rest_[0].meter->is_data()) return false;
    data_.push_back(take(1)[0]);
    return true;
  }

  bool take_silence() {
    if (!rest_[0].meter->is_silent()) return false;
    silence_.push_back(take(1)[0]);
    return true;
  }

  // A mix goes on until a speaker comes again, and takes in no part of a further stream.
  Channels next_labelled() const {
    std::set<AVChannel> speakers;
    std::size_t count = 0;
    for (const Channel& next : rest_) {
      if (!next.is_labelled() || next.meter->is_data() || !next.may_join(rest_[0]) ||
          next.is_downmix() != rest_[0].is_downmix() || !speakers.insert(next.speaker).second) {
        return rest_.first(next.stream == rest_[0].stream ? count : count - next.index);
      }
      ++count;
    }
    return rest_;
  }

  bool take_labelled() {
    const auto has_front = [](Channels channels) {
      return (as_labelled(channels).speakers() & AV_CH_LAYOUT_STEREO) == AV_CH_LAYOUT_STEREO;
    };
    const auto is_a_fragment = [&](const Channel& each) {
      return !each.is_plain() &&
             !has_front(all_.subspan(each.number - 1 - each.index, each.siblings()));
    };
    Channels mix = next_labelled();
    // Streams that are each a mix in themselves stay apart.
    if (std::ranges::none_of(mix, is_a_fragment)) {
      if (mix.empty() || mix[0].is_plain()) return false;
      mix = mix.first(std::ranges::count(mix, mix[0].stream, &Channel::stream));
    }
    if (!has_front(mix)) return false;
    tracks_.push_back(as_labelled(take(mix.size())));
    if (std::ssize(mix) != mix[0].siblings()) note("made one track of {}, as labelled", mix);
    return true;
  }

  // Nothing but 5.1 has a fourth channel that holds only bass.
  bool take_surround() {
    if (rest_.size() < kSurround) return false;
    const Channels six = rest_.first(kSurround);
    const bool one_stream = next_stream().size() == kSurround;
    for (std::size_t at = 0; at < kSurround; ++at) {
      const Channel& channel = six[at];
      const ChannelMeter& meter = *channel.meter;
      const bool may_be_silent = at > kEffects || (at == kEffects && one_stream);
      const bool fits =
          meter.is_silent() ? may_be_silent : meter.is_only_bass() == (at == kEffects);
      if (!fits || meter.is_data() || !channel.is_unexplained() || !channel.may_join(six[0])) {
        return false;
      }
    }
    if (belie_usual_order(six)) refuse(six);
    if (!show_third_as_centre(six)) {
      throw Error(
          "nothing says whether the centre of {0} is the third or the second: give --sound {1}-{2} "
          "for L R C LFE Ls Rs, or --sound {1},{3},{4},{5}-{2} for L C R LFE Ls Rs",
          name_of(six), six[0].number, six.back().number, six[kCentre].number, six[1].number,
          six[kEffects].number);
    }
    // Channels before these may be their true front, unless they have the dialogue too.
    std::vector<Channel> before = presumed_beside(six[0]);
    std::erase_if(before, std::not_fn(&Channel::is_sound));
    if (!one_stream && !before.empty() && !before[0].meter->carries(*six[kCentre].meter)) {
      before.insert(before.end(), six.begin(), six.end());
      refuse(before);
    }
    tracks_.push_back(in_usual_order(take(kSurround)));
    note("took {} as 5.1 in the usual order, since the fourth has nothing above the bass", six);
    return true;
  }

  bool take_two_programmes() {
    const Channels pair = next_stream();
    if (pair.size() != 2 || pair[1].meter->is_data()) return false;
    const Stream::Sound& sound = pair[0].stream->sound;
    if (!has_two_programmes(sound, *pair[0].meter, *pair[1].meter)) return false;
    tracks_.push_back(in_usual_order(take(1)));
    tracks_.push_back(in_usual_order(take(1)));
    tracks_.back().language =
        sound.second_language.empty() ? kUnknownLanguage : sound.second_language;
    note("made a track of each of {}, which are marked as two programmes", pair);
    return true;
  }

  bool take_stream() {
    const Channels channels = next_stream();
    const auto is_data = [](const Channel& each) { return each.meter->is_data(); };
    if (channels.empty() || std::ranges::any_of(channels, is_data)) return false;
    const Channel& first = channels[0];
    if (first.is_labelled() && !first.is_plain()) return false;
    const bool is_all = channels.size() == 1 && all_.size() == 1;
    if (first.is_discrete() && channels.size() != 2 && !is_all) return false;
    if (channels.size() >= kSurround && belie_usual_order(channels)) refuse(channels);
    tracks_.push_back(
        unfed(channels.size() > 2 ? take(channels.size()) : presume(channels.size())));
    tracks_.back().feeds.push_back({*first.track});
    return true;
  }

  // Those that the next channel could belong with, and itself.
  std::vector<Channel> candidates() const {
    std::vector<Channel> found;
    std::ranges::copy_if(all_, std::back_inserter(found), [&](const Channel& each) {
      const bool loose = each.stream == rest_[0].stream ||
                         (each.siblings() == 1 && (each.is_discrete() || !each.is_unexplained()));
      return loose && each.is_sound() && each.may_join(rest_[0]);
    });
    return found;
  }

  // A stream of many channels may use only one pair, as IMX does.
  bool take_pair() {
    if (rest_.size() < 2) return false;
    const Channels pair = rest_.first(2);
    const std::vector<Channel> others = candidates();
    if (std::ranges::count(others, pair[1].number, &Channel::number) == 0 ||
        !std::ranges::all_of(pair, &Channel::is_unexplained)) {
      return false;
    }
    const bool only_pair =
        pair[0].stream == pair[1].stream && pair[0].index % 2 == 0 && others.size() == 2;
    if (!only_pair && !pair[0].meter->sounds_like(*pair[1].meter)) return false;
    tracks_.push_back(in_usual_order(presume(2)));
    note("took {} as left and right", pair);
    return true;
  }

  // A player's container offers its streams as alternatives. Two of them that are no pair have no
  // centre to lose, so it is believed.
  bool take_mono() {
    const std::vector<Channel> others = candidates();
    const auto is_an_alternative = [](const Channel& each) {
      return each.is(Form::kLossless) && each.siblings() == 1 && each.is_unexplained();
    };
    if (others.size() > (std::ranges::all_of(others, is_an_alternative) ? 2U : 1U)) return false;
    tracks_.push_back(in_usual_order(presume(1)));
    return true;
  }

  [[noreturn]] static void refuse(Channels doubtful) {
    const int first = doubtful[0].number;
    throw Error(
        "nothing says the purpose of {0}: give each track with --sound, as in --sound {1},{2} for "
        "stereo, --sound 1-6 for 5.1 (L R C LFE Ls Rs), or --sound {1}:eng --sound {2}:fra",
        name_of(doubtful), first, first + 1);
  }

  Channels all_;
  Channels rest_ = all_;
  Changes& changes_;
  std::vector<SoundTrack> tracks_;
  std::vector<Channels> presumed_;
  std::vector<Channel> data_;
  std::vector<Channel> silence_;
};

std::vector<SoundTrack> as_chosen(const std::vector<Channel>& all,
                                  const std::vector<Choices::Sound>& chosen, Changes& changes) {
  std::vector<SoundTrack> tracks;
  std::vector<Channel> unused = all;
  for (const auto& [numbers, language] : chosen) {
    std::vector<Channel> channels;
    for (const int number : numbers) {
      if (number > std::ssize(all)) {
        throw Error("--sound names channel {}, but it has only {}", number, all.size());
      }
      channels.push_back(all.at(number - 1));
      if (channels.back().meter->is_data()) {
        throw Error("--sound names channel {}, which is data such as Dolby E and not PCM", number);
      }
      std::erase_if(unused, [number](const Channel& each) { return each.number == number; });
    }
    tracks.push_back(in_usual_order(channels));
    if (!language.empty()) tracks.back().language = language;
  }
  if (!unused.empty()) changes.push_back(fmt::format("dropped {}: not chosen", name_of(unused)));
  return tracks;
}

}  // namespace

std::vector<SoundTrack> arrange_channels(const std::vector<Track>& tracks,
                                         const std::vector<Choices::Sound>& chosen,
                                         Changes& changes) {
  const std::vector<Channel> channels = channels_of(tracks);
  return chosen.empty() ? Arranger(channels, changes).arrange()
                        : as_chosen(channels, chosen, changes);
}

}  // namespace kvod::ingest
