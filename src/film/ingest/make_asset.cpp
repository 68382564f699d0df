#include "film/ingest/make_asset.h"

#include <openssl/rand.h>

#include "base/os/entropy.h"
#include "base/os/write_error.h"
#include "film/ingest/check.h"
#include "film/ingest/plan/changes.h"
#include "film/ingest/play_track.h"
#include "film/ingest/write/draft.h"
#include "film/ingest/write/framer.h"

namespace kvod::ingest {
namespace {

constexpr double kMostKbps = media::kMaxPlaintextBytes * 8 / 1000.0 / kLargestBlock;
// The encoders keep to their rates only nearly, so a film that overshoots is given less.
constexpr double kSecondTryShare = 0.7;

// Roughly how much of the work is done after each step.
constexpr double kSurveyed = 0.15;
constexpr double kDrafted = 0.8;
constexpr double kPacked = 0.9;

using Share = std::function<void(double)>;

Share between(double from, double to, const Share& whole) {
  return [=](double share) { whole(std::lerp(from, to, share)); };
}

// An asset, and the recipe that it was made by.
struct Attempt {
  Made made;
  Recipe recipe;
};

// It also measures the asset's rates.
void pack(const Film& film, const Recipe& recipe, Made& made, const std::filesystem::path& asset,
          const Share& progress) {
  Title& title = made.title;
  Draft draft(recipe);
  Packer packer(title, recipe, recipe.most_kbps, std::bind_front(&Draft::add, &draft));
  Framer framer(film, recipe);
  while (const std::optional<media::ts::Frame> frame = framer.next()) {
    packer.add(*frame);
    progress(std::lerp(kSurveyed, kDrafted, packer.packed() / film.length));
  }
  const Timeline timeline = packer.finish();
  media::AssetWriter writer(asset, title.id, title.key);
  made.peak_kbps = draft.peak_kbps();
  title.rate_kbps = draft.finish(std::bind_front(&media::AssetWriter::add, &writer),
                                 between(kDrafted, kPacked, progress));
  writer.finish(timeline);
}

// Each try has a key of its own, so that no nonce is ever used twice.
Attempt follow(const Film& film, const Recipe& recipe, TitleId id,
               const std::filesystem::path& asset, const Share& progress) {
  Made made{.title = {.id = id, .timeline = recipe.timeline},
            .changes = list_changes(film, recipe)};
  Title& title = made.title;
  ensure(RAND_bytes(title.key.data(), title.key.size()) == 1, "the system has randomness");
  for (const SoundTrack& track : film.tracks.sound) {
    const Recipe::Sound& sound = recipe.sound[title.audio_tracks.size()];
    title.audio_tracks.push_back(track.language);
    title.audio_traits.push_back({sound.codec, sound.channels, track.role});
  }
  title.captions = film.captions;
  for (const Gap& gap : film.gaps) {
    title.missing_frames += std::llround(gap.length() / title.timeline.time_of(1));
  }
  for (const auto& [track, webvtt] : film.subtitles) {
    title.subtitles.push_back(track);
    made.subtitles.push_back(webvtt);
  }
  title.video = recipe.video();
  pack(film, recipe, made, asset, progress);
  check_asset(asset, title.key, film, recipe, between(kPacked, 1, progress));
  return {std::move(made), recipe};
}

// `plan` is told the share of the pictures' rate to aim at.
Attempt encode(const Film& film, TitleId id, const std::function<Recipe(double)>& plan,
               const std::filesystem::path& asset, const Share& progress) {
  try {
    return follow(film, plan(1), id, asset, progress);
  } catch (const DoesNotFit&) {
    return follow(film, plan(kSecondTryShare), id, asset, progress);
  }
}

Attempt copy_or_transcode(const Film& film, TitleId id, const Limits& limits,
                          const std::filesystem::path& asset, const Share& progress) {
  try {
    return follow(film, copying(film, limits), id, asset, progress);
  } catch (const DoesNotFit& reason) {
    const auto plan = [&](double share) { return transcoding(film, limits, share); };
    Attempt attempt = encode(film, id, plan, asset, progress);
    attempt.made.why_transcoded = reason.what();
    return attempt;
  }
}

void add_rendition(const Film& film, const Limits& limits, store::RenditionOrder order,
                   Attempt& main, const Share& progress) {
  const auto plan = [&](double share) {
    return rendition_of(main.recipe, film, limits, static_cast<int>(order.lines), order.kbps,
                        share);
  };
  const std::string name = fmt::format("rendition {}p:{}", order.lines, order.kbps);
  Made::Rendition& rendition = main.made.renditions.emplace_back();
  try {
    const Made made =
        encode(film, TitleId{os::fresh_seed() | 1}, plan, rendition.file.path(), progress).made;
    const Title& title = made.title;
    rendition.listing = {{title.id, title.key, title.rate_kbps, title.video, made.peak_kbps},
                         order};
  } catch (const Error& error) {
    throw Error("{}: {}", name, error.what());
  }
  const store::Asset& asset = rendition.listing.asset;
  main.made.changes.push_back(fmt::format(
      "made {} at {}x{} and {} kbit/s{}", name, asset.video.width, asset.video.height,
      asset.rate_kbps, asset.rate_kbps > order.kbps ? ", since its sound takes so much" : ""));
}

// An earlier release may have given the same master another rate, and gave interlaced pictures half
// of today's. Another master at any other rate has other frames, so no position would fit it.
void keep_rate_of(const Limits::Forerunner& forerunner, Film& film) {
  const Cadence& old = forerunner.cadence;
  const auto is_old_rate = [&](int divisor) {
    const Cadence cadence{.rate_num = film.rate.num, .rate_den = film.rate.den * divisor};
    return cadence.frame_at(3600) == old.frame_at(3600);
  };
  if (is_old_rate(1)) return;
  const bool halved = is_old_rate(2) && film.tracks.picture[0]->pictures.has_fields;
  if (!forerunner.same_master && !halved) {
    throw Error(
        "it comes out at another frame rate than the title that it replaces, whose positions "
        "cannot then be kept: retire that first");
  }
  film.rate = {old.rate_num, old.rate_den};
  film.changes.push_back(fmt::format(
      "it has the {:.5g} frames a second of the title that it replaces, so that positions are kept",
      av_q2d(film.rate)));
}

}  // namespace

Made make_asset(const Source& source, TitleId id, Limits limits, const std::filesystem::path& asset,
                const Progress& progress, const store::Ladder& ladder) {
  // It counts in assets, each of which is about as much work.
  const Share share = [&](double done) {
    progress(done / static_cast<double>(1 + ladder.size()) * source.estimated_length.value_or(0));
  };
  limits.stream_kbps = std::min(limits.stream_kbps, std::floor(kMostKbps));
  limits.max_kbps = std::min(limits.most_kbps(), std::floor(kMostKbps));
  Survey found = survey(source, between(0, kSurveyed, share));
  Film film = find_film(found, limits.choices);
  if (limits.run_time) require_run_time(film, *limits.run_time);
  if (limits.forerunner) keep_rate_of(*limits.forerunner, film);
  Attempt main = copy_or_transcode(film, id, limits, asset, share);
  for (const store::RenditionOrder order : ladder) {
    const auto done = static_cast<double>(1 + main.made.renditions.size());
    add_rendition(film, limits, order, main, between(done, done + 1, share));
  }
  Made made = std::move(main.made);
  const Title& title = made.title;
  const store::Asset least =
      ladder.empty() ? store::Edition::of(title, 0).asset : made.renditions.back().listing.asset;
  if (!VideoSupport{}.lacks_for(least.video).empty() ||
      least.rate_kbps > std::ceil(limits.stream_kbps)) {
    made.changes.push_back(fmt::format(
        "it is {} at {}x{} in {} and {} kbit/s, which not every box or browser can play; "
        "--codec h264 makes it for all",
        codec_name(title.video.codec), title.video.width, title.video.height,
        range_name(title.video.range), title.rate_kbps));
  }
  return made;
}

void export_asset(const std::filesystem::path& asset, const Title& title, std::ostream& out) {
  const PlayTrack blocks(asset, title.key);
  const std::vector<media::ts::AudioStream> streams = media::ts::audio_streams_of(title);
  Wrapper without_twins(title.timeline, std::span(streams).first(title.audio_tracks.size()), 0,
                        title.video.codec);
  const auto write = [&](ByteView bytes) {
    out.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  };
  for (BlockIndex number = 0; number < blocks.timeline().blocks(); ++number) {
    const Bytes plaintext = blocks.read(number);
    if (streams.size() == title.audio_tracks.size()) {
      write(ByteView(plaintext).subspan(
          media::Frames::table_bytes(media::Frames::parse(plaintext)->size())));
    } else {
      for (const auto& frame : media::ts::unwrap_block(plaintext)) {
        write(without_twins.wrap(frame).bytes);
      }
    }
  }
  if (!out.flush()) os::cannot_write("the film");
}

}  // namespace kvod::ingest
