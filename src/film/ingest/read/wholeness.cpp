#include "film/ingest/read/wholeness.h"

#include <algorithm>
#include <utility>

#include "film/ingest/read/blanks.h"

namespace kvod::ingest {
namespace {

constexpr Seconds kLengthSlack = 0.5;
// Headers are loose, so with no other sign of trouble a file may be this much shorter than it says.
constexpr Seconds kLooseLength = 2;
constexpr double kLooseShare = 0.01;
// Recorders fill out their last block of the disk. More than either of these is no such padding.
constexpr std::uint64_t kMostPadding = 4 << 20;
constexpr double kMostPaddingShare = 0.02;
constexpr std::uint64_t kUsualPadding = 8 << 10;

bool is_a_picture(const Stream& stream) {
  return stream.type == AVMEDIA_TYPE_VIDEO && !stream.stamps.empty();
}

[[noreturn]] void refuse_as_short(Seconds length, Seconds declared) {
  throw Error("it is cut short: only {:.1f} s of its {:.1f} s can be read", length, declared);
}

// In unsigned PCM, A-law and mu-law, zeros are a level far from silence.
bool has_zeros_for_silence(AVCodecID codec) {
  const std::string_view name = avcodec_get_name(codec);
  return av_get_exact_bits_per_sample(codec) > 0 &&
         (name.starts_with("pcm_s") || name.starts_with("pcm_f") || name.starts_with("adpcm_"));
}

// A fragmented MP4 is only as long as the fragments that are found.
bool declares_its_end(const Source& source, const Input& input) {
  if (!source.declared_length || input.is_broadcast() || input.format().nb_streams == 0) {
    return false;
  }
  AVStream& first = input.stream(0);
  return !input.is(kMp4) || first.nb_frames >= avformat_index_get_entries_count(&first);
}

}  // namespace

void Wholeness::add(const AVPacket& packet, const Input& input) {
  bytes_ += packet.size;
  const AVStream& stream = input.stream(packet.stream_index);
  const bool zeros = is_zeros({packet.data, packet.data + packet.size});
  const bool raw_sound = has_zeros_for_silence(stream.codecpar->codec_id);
  if (zeros && raw_sound) end_of_silence_ = std::max(end_of_silence_, packet.pos + packet.size);
  has_other_zeros_ |= zeros && !raw_sound;
  const std::int64_t time = std::max(packet.pts, packet.dts);
  if (time == AV_NOPTS_VALUE || (packet.flags & AV_PKT_FLAG_DISCARD) != 0) return;
  const Seconds end = seconds(time, stream.time_base) + seconds(packet.duration, stream.time_base);
  Seconds& last = ends_.try_emplace(packet.stream_index, end).first->second;
  if (stream.codecpar->codec_type == AVMEDIA_TYPE_VIDEO) {
    longest_step_ = std::max(longest_step_, end - last);
  }
  last = std::max(last, end);
}

std::uint64_t Wholeness::judge(const Source& source, const Input& input, Survey& found) const {
  Blanks blanks = find_blanks(source.path, input);
  const std::uint64_t size = file_size(source.path);
  // A film may end in silence, which is no sign of a cut. A short trailer may follow it.
  if (!has_other_zeros_ && end_of_silence_ > 0 &&
      std::cmp_greater_equal(end_of_silence_ + kUsualPadding, size)) {
    blanks.at_the_end = 0;
  }
  if (declares_its_end(source, input)) {
    require_length(source, input, found, blanks.at_the_end > 0);
  } else if (blanks.at_the_end > kMostPadding ||
             (blanks.at_the_end > kUsualPadding &&
              static_cast<double>(blanks.at_the_end) >
                  kMostPaddingShare * static_cast<double>(size))) {
    throw Error("it is cut short: the last {} of its {} bytes are blank", blanks.at_the_end, size);
  }

  // Stuffing, attachments and raw black pictures take room too, so time must be missing as well.
  Seconds shown = 0;
  for (Stream& stream : found.streams) {
    if (!is_a_picture(stream)) continue;
    shown = std::max(shown, total_duration(stream.stamps));
    for (const std::int64_t start : blanks.starts) note_loss(stream.stamps, start);
  }
  const bool lacks_time = !declares_its_end(source, input) || 2 * shown < *source.declared_length;
  const bool unread = 2 * bytes_ < size;
  if (lacks_time && unread &&
      (2 * blanks.bytes > size || (input.complained() && declares_its_end(source, input)))) {
    throw Error("most of it is damaged: only {:.1f} s of pictures can be read", shown);
  }
  return input.is("mpegts") ? blanks.bytes - blanks.at_the_end : 0;
}

void Wholeness::require_length(const Source& source, const Input& input, const Survey& found,
                               bool ends_blank) const {
  // A header's length is that of its longest track, which may be one that is not decoded. MP4 and
  // Matroska show any cut by other means, and may have a length that no packet reaches.
  const Seconds declared = *source.declared_length;
  Seconds length = 0;
  for (const auto& [index, end] : ends_) length = std::max(length, end);
  const bool suspect = input.complained() || (ends_blank && !input.is(kMp4));
  if (suspect && length + kLengthSlack < declared) refuse_as_short(length, declared);
  if (!input.is(kMp4) && !input.is(kMatroska) &&
      length + longest_step_ + std::max(kLooseLength, kLooseShare * declared) < declared) {
    refuse_as_short(length, declared);
  }

  // An index leads to packets whether they have arrived or not.
  for (const Stream& stream : found.streams) {
    if (stream.stamps.empty() || (!ends_blank && (!is_a_picture(stream) || stream.errors == 0))) {
      continue;
    }
    Seconds decoded = 0;
    for (const Stamp& stamp : stream.stamps) {
      decoded = std::isnan(stamp.time) ? decoded + stamp.duration : std::max(decoded, stamp.end());
    }
    const Seconds held_back = (stream.pictures.held_back + 1) * stream.stamps.back().duration;
    const auto end = ends_.find(stream.index);
    if (end != ends_.end() && decoded + held_back + kLengthSlack < end->second) {
      refuse_as_short(decoded, end->second);
    }
  }
}

}  // namespace kvod::ingest
