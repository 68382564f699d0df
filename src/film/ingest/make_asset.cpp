#include "film/ingest/make_asset.h"

#include <openssl/rand.h>

#include "base/os/write_error.h"
#include "film/ingest/check.h"
#include "film/ingest/plan/changes.h"
#include "film/ingest/play_track.h"
#include "film/ingest/write/framer.h"
#include "film/ingest/write/packer.h"

namespace kvod::ingest {
namespace {

constexpr double kMostKbps = media::kMaxPlaintextBytes * 8 / 1000.0 / kLargestBlock;
// The encoders keep to their rates only nearly, so a film that overshoots is given less.
constexpr double kSecondTryShare = 0.7;

// Roughly how much of the work is done after each step.
constexpr double kSurveyed = 0.15;
constexpr double kPacked = 0.9;

using Share = std::function<void(double)>;

Share between(double from, double to, const Share& whole) {
  return [=](double share) { whole(std::lerp(from, to, share)); };
}

Timeline pack(const Film& film, const Recipe& recipe, const Title& title, double stream_kbps,
              const std::filesystem::path& asset, const Share& progress) {
  Packer packer(title,
                recipe.encoding ? std::optional(recipe.encoding->frames_per_block) : std::nullopt,
                stream_kbps, asset);
  Framer framer(film, recipe);
  while (const std::optional<media::ts::Frame> frame = framer.next()) {
    packer.add(*frame);
    progress(packer.packed() / film.length);
  }
  return packer.finish();
}

// Each try has a key of its own, so that no nonce is ever used twice.
Made follow(const Film& film, const Recipe& recipe, TitleId id, double stream_kbps,
            const std::filesystem::path& asset, const Share& progress) {
  Title title{.id = id, .timeline = {.rate_num = film.rate.num, .rate_den = film.rate.den}};
  ensure(RAND_bytes(title.key.data(), title.key.size()) == 1, "the system has randomness");
  for (const Track& track : film.tracks.sound) title.audio_tracks.push_back(language_of(track));
  title.timeline =
      pack(film, recipe, title, stream_kbps, asset, between(kSurveyed, kPacked, progress));
  check_asset(asset, title.key, film, recipe, between(kPacked, 1, progress));
  return {title, recipe.encoding.has_value(), list_changes(film, recipe)};
}

}  // namespace

Made make_asset(const Source& source, TitleId id, double stream_kbps,
                const std::filesystem::path& asset, const Progress& progress) {
  const Share share = [&](double done) { progress(done * source.estimated_length.value_or(0)); };
  stream_kbps = std::min(stream_kbps, std::floor(kMostKbps));
  Survey found = survey(source, between(0, kSurveyed, share));
  const Film film = find_film(found);
  const auto attempt = [&](const Recipe& recipe) -> std::optional<Made> {
    try {
      return follow(film, recipe, id, stream_kbps, asset, share);
    } catch (const DoesNotFit&) {
      return std::nullopt;
    }
  };
  if (const std::optional<Recipe> copy = copying(film, stream_kbps)) {
    if (std::optional<Made> made = attempt(*copy)) return *made;
  }
  if (std::optional<Made> made = attempt(transcoding(film, stream_kbps, 1))) return *made;
  return follow(film, transcoding(film, stream_kbps, kSecondTryShare), id, stream_kbps, asset,
                share);
}

void export_asset(const std::filesystem::path& asset, const Key& key, std::ostream& out) {
  const PlayTrack blocks(asset, key);
  for (BlockIndex number = 0; number < blocks.timeline().blocks(); ++number) {
    const Bytes plaintext = blocks.read(number);
    const media::Frames frames = *media::Frames::parse(plaintext);
    for (std::size_t i = 0; i < frames.size(); ++i) {
      out.write(reinterpret_cast<const char*>(frames[i].data()), std::ssize(frames[i]));
    }
  }
  if (!out.flush()) os::cannot_write("the film");
}

}  // namespace kvod::ingest
