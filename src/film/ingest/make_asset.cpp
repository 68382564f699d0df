#include "film/ingest/make_asset.h"

#include <openssl/rand.h>

#include "base/os/write_error.h"
#include "film/ingest/ffmpeg.h"
#include "film/ingest/packer.h"
#include "film/media/frames.h"
#include "film/media/seal.h"

namespace kvod::ingest {
namespace {

constexpr double kMostKbps = media::kMaxPlaintextBytes * 8 / 1000.0 / kLargestBlock;
constexpr Seconds kLengthSlack = 0.5;
// The encoders keep to their rates only nearly, so a film that overshoots is given less.
constexpr double kSecondTryShare = 0.7;

Timeline pack(Ffmpeg& ffmpeg, const Recipe& recipe, std::size_t audio_tracks, Packer& packer,
              const Progress& progress) {
  const auto require_success = [&ffmpeg] {
    if (!ffmpeg.succeeded()) throw DoesNotFit("FFmpeg failed: {}", ffmpeg.last_complaint());
  };
  try {
    Framer framer(std::bind_front(&Ffmpeg::read, &ffmpeg), audio_tracks, 1 / recipe.rate.fps());
    while (const std::optional<Framer::TimedFrame> frame = framer.next()) {
      packer.add(*frame);
      progress(packer.packed());
    }
  } catch (const Error&) {
    if (ffmpeg.output_ended()) require_success();  // its failure is the better explanation
    throw;
  }
  require_success();
  return packer.finish();
}

// Each try has a key of its own, so that no nonce is ever used twice.
Made follow(const Recipe& recipe, const Source& source, TitleId id, double stream_kbps,
            const std::filesystem::path& asset, const Progress& progress) {
  Title title{.id = id};
  ensure(RAND_bytes(title.key.data(), title.key.size()) == 1, "the system has randomness");
  for (const Source::Audio& track : source.audio) title.audio_tracks.push_back(track.language);

  Packer packer(title, recipe, stream_kbps, asset);
  Ffmpeg ffmpeg(recipe.arguments);
  title.timeline = pack(ffmpeg, recipe, source.audio.size(), packer, progress);

  // Either sign alone is common in sound files: headers are loose, and decoders grumble.
  const Seconds length = title.timeline.length();
  if (length + kLengthSlack < source.declared_length.value_or(0) &&
      !ffmpeg.last_complaint().empty()) {
    throw Error("it is cut short: only {:.1f} s of its {:.1f} s can be read", length,
                *source.declared_length);
  }
  return {title, recipe.transcodes};
}

}  // namespace

Made make_asset(const Source& source, TitleId id, double stream_kbps,
                const std::filesystem::path& asset, const Progress& progress) {
  if (source.declared_length > kLongestFilm) throw Error("it is longer than 24 hours");
  stream_kbps = std::min(stream_kbps, std::floor(kMostKbps));
  const auto attempt = [&](const Recipe& recipe) -> std::optional<Made> {
    try {
      return follow(recipe, source, id, stream_kbps, asset, progress);
    } catch (const DoesNotFit&) {
      return std::nullopt;
    }
  };
  if (const std::optional<Recipe> copy = copying(source, stream_kbps)) {
    if (std::optional<Made> made = attempt(*copy)) return *made;
  }
  if (std::optional<Made> made = attempt(transcoding(source, stream_kbps, 1))) return *made;
  return follow(transcoding(source, stream_kbps, kSecondTryShare), source, id, stream_kbps, asset,
                progress);
}

void export_asset(const std::filesystem::path& asset, const Key& key, std::ostream& out) {
  const media::File file(asset, media::File::Mode::kRead);
  const media::AssetIndex index = media::AssetIndex::read(file);
  Bytes plaintext;
  for (BlockIndex number = 0; number < index.timeline().blocks(); ++number) {
    const wire::BlockRef block = index.read_block(
        file, media::AssetIndex::entry_of({index.title(), wire::Track::kPlay, number}));
    const auto frames = block && media::unseal(key, *block, plaintext)
                            ? media::Frames::parse(plaintext)
                            : std::nullopt;
    if (!frames) throw Error("block {} is damaged, or the key is wrong", number);
    for (std::size_t i = 0; i < frames->size(); ++i) {
      out.write(reinterpret_cast<const char*>((*frames)[i].data()), std::ssize((*frames)[i]));
    }
  }
  if (!out.flush()) os::cannot_write("the film");
}

}  // namespace kvod::ingest
