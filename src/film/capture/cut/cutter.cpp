#include "film/capture/cut/cutter.h"

#include <future>

#include "film/capture/cut/format.h"
#include "film/capture/cut/pictures.h"
#include "film/capture/cut/sounds.h"
#include "film/capture/cut/tracks.h"
#include "film/capture/turn.h"
#include "film/ingest/write/packer.h"
#include "film/media/asset.h"

namespace kvod::capture {
namespace {

namespace ts = media::ts;

// It is the same at each recorder, and tells a picture from any other that has its timestamp.
std::uint64_t identity_of(const AVPacket& coded) {
  return media::checksum_of({coded.data, coded.data + coded.size}) ^ coded.pts;
}

// Each block keeps to the stream's rate by itself, since its neighbors may be another recorder's.
Cutter::Block pack(const Order& order, BlockIndex block, const ingest::Recipe& recipe,
                   std::vector<ts::Frame> frames,
                   const std::vector<std::vector<ts::Sound>>& sounds) {
  constexpr double kMostOfTheStream = 0.99;  // wrapping the whole film may take a little more
  Cutter::Block packed;
  ingest::Packer packer(
      title_of(order), recipe, order.stream_kbps(),
      [&](ByteView play, ByteView scan) {
        packed.play.assign(play.begin(), play.end());
        packed.scan.assign(scan.begin(), scan.end());
      },
      block);
  for (std::size_t place = 0; place < frames.size(); ++place) {
    frames[place].sounds = sounds[place];
    frames[place].decoded_early = to_ticks(recipe.decoded_early);
    packer.add(frames[place]);
  }
  packer.finish();
  if (static_cast<double>(packed.play.size()) >
      kMostOfTheStream * bytes_per_s(order.stream_kbps()) * recipe.timeline.block_length()) {
    throw ingest::DoesNotFit("a block is too large for one stream");
  }
  return packed;
}

}  // namespace

void Cutter::add(FeedPacket packet, const Order& order) {
  // A recorder that joins during a dropout takes the recorded programme for one that is not sent.
  if (packet.programme.stands_in && order.has_format() &&
      packet.programme.number != order.format().programme()) {
    return;
  }
  if (!packet.sound_track) {
    if (!packet.coded || packet.loss != Loss::kNone) breaks_.push_back(packet.arrival);
    if (packet.coded) {
      path_.note_heard(
          identity_of(*packet.coded),
          {.pts = packet.coded->pts, .arrival = packet.arrival, .reception = packet.reception});
      last_picture_ = packet.arrival;
    }
    pictures_.add(std::move(packet));
  } else {
    unrouted_.push(std::move(packet));
  }
}

void Cutter::add(Backlog packets, const Order& order) {
  while (!packets.empty()) add(packets.pop(), order);
}

std::optional<Format> Cutter::survey(Date from, double stream_kbps) {
  std::optional<Format> format = find_format(pictures_, unrouted_, from, stream_kbps);
  while (!unrouted_.empty() && unrouted_.packets().front().arrival < from - SoundReel::kMostApart) {
    unrouted_.pop();
  }
  return format;
}

std::optional<Stamp> Cutter::next_picture() {
  const std::deque<Picture>& next = pictures_.first(1);
  return next.empty() ? std::nullopt : std::optional(next.front().stamp);
}

Timeline Cutter::timeline_as_heard(const Order& order) const {
  Timeline timeline = timeline_of(order);
  timeline.extent.live_since = after(air_date(timeline, 0), delay());
  return timeline;
}

void Cutter::route_sound(const Format& format) {
  while (std::ssize(sounds_) < format.audio_tracks_size()) sounds_.emplace_back();
  while (!unrouted_.empty()) {
    FeedPacket packet = unrouted_.pop();
    const std::size_t stream = packet.sound_track.value_or(0);
    bool is_recorded = false;
    auto reel = sounds_.begin();
    for (const std::optional<Route>& route : route_tracks(format, *packet.lineup)) {
      if (route && route->stream == stream) {
        packet.channel = route->channel;
        reel->add(packet);
        is_recorded = true;
      }
      ++reel;
    }
    if (!is_recorded) unrecorded_ = Unrecorded{packet.lineup->at(stream), packet.arrival};
  }
}

std::optional<Date> Cutter::arrival_of(const Layout& layout) {
  for (const Layout::Frame& frame : layout.frames) {
    if (frame.picture) return pictures_.first(0)[*frame.picture].stamp.arrival;
  }
  return std::nullopt;
}

Cutter::Standing Cutter::compare(const Cursor& own, const Cursor& stored, const Cursor& before) {
  const std::deque<Picture>& left = pictures_.first(1);
  if (left.empty()) return Standing::kNotBehind;
  const auto has = [](const Cursor& cursor, std::uint64_t picture) {
    return std::ranges::count(cursor.pictures(), picture) > 0;
  };
  const auto is_stored = std::bind_front(has, std::cref(stored));
  const bool adds = !is_stored(identity_of(*left.front().coded)) ||
                    !std::ranges::all_of(own.pictures(), is_stored);
  if (!adds || (!before.pictures().empty() && !goes_on_from(before))) return Standing::kNotBehind;

  // Pictures come in the order of decoding, so some of the block before may have come later.
  const Date first = left.front().stamp.arrival;
  const auto is_to_come = [&](std::uint64_t picture) {
    return has(own, picture) || (!has(before, picture) && path_.has_heard_since(picture, first));
  };
  if (std::ranges::all_of(stored.pictures(), is_to_come)) return Standing::kBehind;
  const std::uint64_t last = *stored.pictures().rbegin();
  return is_to_come(last) || path_.has_heard_since(last, after(first, -PathMeter::kLongest))
             ? Standing::kNotBehind
             : Standing::kMayBeBehind;
}

bool Cutter::goes_on_from(const Cursor& before) const {
  const AVPacket* last = pictures_.last_dropped();
  return last != nullptr && identity_of(*last) == *before.pictures().rbegin();
}

std::optional<std::string> Cutter::unrecorded_sound() const {
  if (!unrecorded_) return std::nullopt;
  return fmt::format("PID {} ({})", unrecorded_->stream.pid, unrecorded_->stream.marks.language);
}

void Cutter::wind_to(const Order& order, BlockIndex block, const Cursor& from) {
  route_sound(order.format());
  path_.note_recorded(timeline_of(order), from);
  const Timeline timeline = timeline_as_heard(order);
  pictures_.drop_through(mark_of(timeline, from));
  const Date on_air = air_date(timeline, timeline.first_frame(block));
  while (!breaks_.empty() && breaks_.front() < after(on_air, -2 * PathMeter::kLongest)) {
    breaks_.pop_front();
  }
  if (unrecorded_ && unrecorded_->last_heard < on_air - SoundReel::kMostApart) unrecorded_.reset();
  const std::deque<Picture>& next = pictures_.first(1);
  const Date begins = next.empty() ? on_air : std::min(on_air, next.front().stamp.arrival);
  for (SoundReel& sound : sounds_) {
    sound.drop_before(begins);
    sound.wind_to(begins);
  }
}

// A recorder that has been held up shows pictures that it read long after their time on the air.
void Cutter::wind_sound_through(const Layout& layout) {
  for (const Layout::Frame& frame : layout.frames) {
    if (!frame.picture) continue;
    const Date arrival = pictures_.first(0)[*frame.picture].stamp.arrival;
    for (SoundReel& sound : sounds_) sound.wind_to(arrival);
  }
}

Layout Cutter::plan(const Order& order, BlockIndex block, const Cursor& from) {
  wind_to(order, block, from);
  const Timeline timeline = timeline_as_heard(order);
  // A feed that has gone over to a higher rate takes more than a picture for each frame.
  constexpr std::size_t kMostForAFrame = 5;
  const std::size_t frames = timeline.frames_per_block;
  for (std::size_t wanted = frames;; wanted += frames) {
    std::vector<Stamp> stamps;
    for (const Picture& picture : pictures_.first(wanted)) stamps.push_back(picture.stamp);
    Layout layout = lay_out(timeline, block, from, stamps, order.format().keeps_pictures());
    if (!layout.ran_dry || stamps.size() < wanted || wanted == kMostForAFrame * frames) {
      for (const Layout::Frame& frame : layout.frames) {
        if (!frame.picture) continue;
        layout.cursor.add_pictures(identity_of(*pictures_.first(0)[*frame.picture].coded));
      }
      wind_sound_through(layout);
      layout.silent_track = find_silent_track(order, block, layout);
      layout.may_skip = may_skip(layout, from);
      if (layout.silent_track || layout.may_skip) layout.cursor.set_flawed(true);
      return layout;
    }
  }
}

// If the clock went back while this recorder had no feed, later pictures have the timestamps of
// those that it missed. So only the title's last picture proves that it goes on from there.
bool Cutter::may_skip(const Layout& layout, const Cursor& from) {
  const std::optional<Date> first = arrival_of(layout);
  if (!first || from.pictures().empty()) return false;
  const Date since = after(*first, -PathMeter::kLongest);
  const bool has_had_a_break =
      std::ranges::lower_bound(breaks_, since) < std::ranges::upper_bound(breaks_, *first);
  return has_had_a_break && !goes_on_from(from);
}

std::optional<int> Cutter::find_silent_track(const Order& order, BlockIndex block,
                                             const Layout& layout) {
  const Format& format = order.format();
  const Timeline timeline = timeline_of(order);
  FrameIndex number = timeline.first_frame(block);
  for (const Layout::Frame& frame : layout.frames) {
    const Ticks middle = to_ticks(timeline.time_of(number++) + timeline.time_of(1) / 2);
    if (!frame.picture || !frame.offset) continue;
    const Routes routes = route_tracks(format, *pictures_.first(0)[*frame.picture].lineup);
    for (int track = 0; track < format.audio_tracks_size(); ++track) {
      // A track that is listed but seldom sent must not make every block look flawed.
      const bool rests = !sounds_[track].spans(*frame.offset + middle) &&
                         track < format.audio_sources_size() &&
                         format.audio_sources(track).unheard();
      if (routes[track] && !rests && !sounds_[track].has(*frame.offset + middle)) return track;
    }
  }
  return std::nullopt;
}

bool Cutter::awaits_feed(const Order& order, BlockIndex block, const Layout& layout,
                         Date now) const {
  const Timeline timeline = timeline_as_heard(order);
  const Seconds waited = to_seconds(now - air_date(timeline, timeline.first_frame(block + 1)));
  if (waited < (layout.ran_dry ? Turn::kPatience : 0)) return true;
  if (waited >= Turn::kPatienceForSound) return false;
  const Ticks needed = static_cast<Ticks>(layout.cursor.offset()) +
                       to_ticks(timeline.start_of(block + 1) + kSoundLookahead);
  return std::ranges::any_of(
      sounds_, [&](const SoundReel& sound) { return sound.lacks_until(needed, now); });
}

Cutter::Block Cutter::cut(const Order& order, BlockIndex block, const Layout& layout) {
  const ingest::Recipe recipe = recipe_of(order);
  std::vector<const Picture*> shown;
  shown.reserve(layout.frames.size());
  for (const Layout::Frame& frame : layout.frames) {
    shown.push_back(frame.picture ? &pictures_.first(0)[*frame.picture] : nullptr);
  }

  // One after another, these steps take longer than a block of HD lasts. Decoding the next block's
  // pictures leaves those that are shown where they are.
  const std::future decoding =
      std::async(std::launch::async, [this, count = 2 * shown.size()] { pictures_.first(count); });
  const std::shared_future sounds =
      std::async(std::launch::async, [&] {
        std::vector<std::vector<ts::Sound>> encoded(layout.frames.size());
        for (const ingest::Recipe::Sound& track : recipe.sound) {
          encode_sound(sounds_[track.track], track, recipe.timeline, block, layout, encoded);
        }
        return encoded;
      }).share();

  // Whatever the feed has sent, some way of making the block must work.
  enum class Way : std::uint8_t { kKeep, kEncode, kEncodeTightly, kSlate };
  for (Way way = order.format().keeps_pictures() ? Way::kKeep : Way::kEncode;;
       way = static_cast<Way>(raw(way) + 1)) {
    if (way == Way::kSlate) std::ranges::fill(shown, nullptr);
    const ingest::Recipe tried =
        way == Way::kKeep ? recipe
                          : encoding(recipe, order.stream_kbps(), way == Way::kEncode ? 1 : 0.6);
    try {
      const bool is_usual_slate = way == Way::kEncode && layout.cursor.blank();
      if (is_usual_slate && slate_.empty()) slate_ = encode_pictures(shown, tried);
      const auto make = way == Way::kKeep ? keep_pictures : encode_pictures;
      std::vector<ts::Frame> frames = is_usual_slate ? slate_ : make(shown, tried);
      Block made = pack(order, block, tried, std::move(frames), sounds.get());
      made.cursor = layout.cursor;
      made.kept = way == Way::kKeep;
      made.cursor.set_missing(std::ranges::count(shown, nullptr));
      if (way == Way::kSlate) {
        made.cursor.set_flawed(true);
        made.cursor.clear_pictures();
      }
      decoding.wait();
      return made;
    } catch (const Error&) {
      if (way == Way::kSlate) throw;
    }
  }
}

}  // namespace kvod::capture
