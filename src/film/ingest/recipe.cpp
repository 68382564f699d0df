#include "film/ingest/recipe.h"

#include <algorithm>
#include <numeric>

#include "film/ingest/fit.h"

namespace kvod::ingest {
namespace {

using Arguments = std::vector<std::string>;

constexpr double kKbpsPerChannel = 64;
constexpr double kLeastKbpsPerChannel = 16;
constexpr double kMostAudioShare = 0.25;
constexpr double kLeastVideoKbps = 50;
constexpr double kLeastBitsPerPixel = 0.035;  // below this, a smaller picture looks better

// What MPEG-TS adds. Each picture and each frame of sound ends with a padded packet.
constexpr double kPacketPayloadShare = 184.0 / 188;
constexpr double kKilobitsPerUnit = 1.6;
constexpr double kSoundFramesPerSecond = 48'000.0 / 1024;
constexpr double kTablesKbps = 20;

// In seconds of the video's rate. No frame can be larger than the encoder's buffer, so every key
// frame fits the scan track as it is.
constexpr Seconds kEncoderBuffer = 0.22;
static_assert(kEncoderBuffer < kLargestScanPicture);

void append(Arguments& arguments, const Arguments& more) {
  arguments.insert(arguments.end(), more.begin(), more.end());
}

int channels_kept(const Source::Audio& track) { return track.channels > 2 ? 6 : track.channels; }

int audio_kbps(const Source& source, const Source::Audio& track, double stream_kbps) {
  int channels = 0;
  for (const Source::Audio& each : source.audio) channels += channels_kept(each);
  return static_cast<int>(
      channels_kept(track) *
      std::clamp(stream_kbps * kMostAudioShare / channels, kLeastKbpsPerChannel, kKbpsPerChannel));
}

double video_kbps(const Source& source, double fps, double stream_kbps) {
  double kbps = stream_kbps * kPacketPayloadShare - kTablesKbps - fps * kKilobitsPerUnit;
  for (const Source::Audio& track : source.audio) {
    kbps -= audio_kbps(source, track, stream_kbps) + kSoundFramesPerSecond * kKilobitsPerUnit;
  }
  return kbps;
}

// Whole multiples and fractions only, so that motion stays even.
FrameRate usable(FrameRate rate) {
  if (rate.fps() < kLeastFps) rate.num *= static_cast<int>(std::ceil(kLeastFps / rate.fps()));
  if (rate.fps() > kMostFps) rate.den *= static_cast<int>(std::ceil(rate.fps() / kMostFps));
  const int common = std::gcd(rate.num, rate.den);
  return {rate.num / common, rate.den / common};
}

std::string video_filters(const Source& source, FrameRate rate, double kbps) {
  const double pixels =
      std::min<double>(kMostPixels, kbps * 1000 / rate.fps() / kLeastBitsPerPixel);
  const std::string shrink = fmt::format("min(1,sqrt({:.0f}/(iw*ih)))", pixels);
  return fmt::format(
      "yadif=deint=interlaced,fps={0}/{1},"
      "scale=w='max(2,trunc(iw*{2}/2)*2)':h='max(2,trunc(ih*{2}/2)*2)',{3}format=yuv420p",
      rate.num, rate.den, shrink,
      source.hdr ? "zscale=t=linear:npl=100,format=gbrpf32le,zscale=p=bt709,tonemap=hable,"
                   "zscale=t=bt709:m=bt709:r=tv,"
                 : "");
}

Arguments command(const Source& source, const Arguments& video, bool keep_fit_audio,
                  double stream_kbps) {
  Arguments arguments{"-nostdin",          "-v",       "error", "-protocol_whitelist", "file",
                      "-format_whitelist", kContainers};
  append(arguments, {"-i", source.path, "-map", fmt::format("0:{}", source.video_stream)});
  append(arguments, video);
  for (int number = 0; const Source::Audio& track : source.audio) {
    const auto option = [&](const char* name) { return fmt::format("-{}:a:{}", name, number); };
    append(arguments, {"-map", fmt::format("0:{}", track.stream)});
    if (keep_fit_audio && track.fit) {
      append(arguments, {option("c"), "copy"});
    } else {
      // The resampler stretches or pads the sound to its timestamps, which keeps it in step.
      append(arguments, {option("c"), "aac", option("filter"), "aresample=48000:async=1"});
      append(arguments, {option("ac"), std::to_string(channels_kept(track)), option("b"),
                         fmt::format("{}k", audio_kbps(source, track, stream_kbps))});
    }
    ++number;
  }
  // With no delay, each frame of sound is a PES packet of its own.
  append(arguments, {"-muxdelay", "0", "-f", "mpegts", "pipe:1"});
  return arguments;
}

}  // namespace

std::optional<Recipe> copying(const Source& source, double stream_kbps) {
  const double fps = source.rate.fps();
  if (!source.plain_h264 || source.pixels > kMostPixels || fps < kLeastFps || fps > kMostFps) {
    return std::nullopt;
  }
  // Damage that the container can see stops the copy, as only a decoder can hide it.
  return Recipe{.rate = source.rate,
                .arguments = command(source, {"-xerror", "-c:v", "copy"}, true, stream_kbps)};
}

Recipe transcoding(const Source& source, double stream_kbps, double share) {
  const FrameRate rate = usable(source.rate);
  const int frames_per_block = static_cast<int>(rate.fps() * kUsualBlock);
  const Timeline timeline{0, frames_per_block, rate.num, rate.den};
  const double room = video_kbps(source, rate.fps(), stream_kbps);
  if (room < kLeastVideoKbps) {
    throw Error("a stream of {} kbit/s is too small for a picture and {} audio tracks", stream_kbps,
                source.audio.size());
  }

  // Over any stretch the encoder spends at most its rate plus one full buffer.
  const Seconds window = blocks_in_window(timeline) * timeline.block_length();
  const double buffer = share * room * kEncoderBuffer;
  const double kbps = std::min(share * room - buffer / window, buffer * rate.fps());
  Arguments video{"-vf", video_filters(source, rate, kbps), "-fps_mode", "vfr"};
  append(video, {"-c:v", "libx264", "-preset", "faster", "-crf", "20", "-x264-params",
                 fmt::format("keyint={}:scenecut=0:bframes=0:vbv-maxrate={:.0f}:vbv-bufsize={:.0f}",
                             frames_per_block, kbps, buffer)});

  // The frame-rate filter moves each picture to the nearest multiple of the frame time, away from
  // its sound. Delaying both so that the first picture is on a multiple leaves nothing to move.
  const Seconds delay =
      std::ceil(source.first_picture * rate.fps()) / rate.fps() - source.first_picture;
  Arguments arguments{"-itsoffset", fmt::format("{:.6f}", delay)};
  append(arguments, command(source, video, false, stream_kbps));
  return {true, rate, frames_per_block, arguments};
}

}  // namespace kvod::ingest
