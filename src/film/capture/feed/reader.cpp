#include "film/capture/feed/reader.h"

#include "protocol/wire/packet.h"

namespace kvod::capture {

// FFmpeg asks again for each packet that it gives up at the end, and must not wait each time.
FeedReader::FeedReader(av::Source source, std::function<Date()> date)
    : date_(std::move(date)),
      transport_(std::bind_front(&FeedReader::hear, this, std::move(source)),
                 std::bind_front(&FeedReader::records, this)),
      source_([this](std::span<std::uint8_t> out) {
        const std::size_t got = is_silent_ ? 0 : transport_.read(out);
        is_silent_ = got == 0;
        return got;
      }) {}

std::size_t FeedReader::hear(const av::Source& source, std::span<std::uint8_t> out) {
  const std::size_t got = have_pictures_stopped() ? 0 : source(out);
  if (got == 0) {
    picture_heard_at_.reset();
  } else {
    heard_at_ = date_();
  }
  return got;
}

// Tables, sound and padding may go on without them.
bool FeedReader::have_pictures_stopped() {
  const std::int64_t packets = transport_.stream(picture_pid_).clear_packets();
  if (std::exchange(picture_packets_, packets) != packets) picture_heard_at_ = heard_at_;
  return picture_heard_at_ && heard_at_ > *picture_heard_at_ + kSilence;
}

bool FeedReader::open() {
  origin_ = transport_.position();
  io_ = av::read_from(source_);
  AVFormatContext* format = avformat_alloc_context();
  format->pb = io_.get();
  // Past max_packet_size, a picture would come in pieces.
  av::Options options{{"correct_ts_overflow", "0"},
                      {"max_probe_packets", "4"},
                      {"max_packet_size", std::to_string(wire::kMaxBlockBytes)}};
  if (avformat_open_input(&format, nullptr, av_find_input_format("mpegts"), options.get()) < 0) {
    return false;
  }
  format_.reset(format);
  return true;
}

FeedPacket FeedReader::next() {
  if (std::optional<FeedPacket> packet = next_of_stretch()) return std::move(*packet);
  is_silent_ = false;
  if (transport_.resume()) format_.reset();
  return {.arrival = heard_at_};
}

std::optional<FeedPacket> FeedReader::next_of_stretch() {
  while (format_ || open()) {
    av::Owned<AVPacket> coded(av_packet_alloc());
    if (av_read_frame(format_.get(), coded.get()) < 0) {
      io_->eof_reached = 0;
      break;
    }
    const AVStream& stream = *format_->streams[coded->stream_index];
    FeedPacket packet{.arrival = heard_at_, .provisional = is_silent_};
    if (!label(stream, packet)) continue;
    if (!packet.sound_track) picture_pid_ = stream.id;
    // FFmpeg's own mark of a loss lands on the picture before the one that has suffered it.
    if (coded->pos >= 0) {
      Continuity& continuity = transport_.stream(stream.id);
      const std::int64_t position = origin_ + coded->pos;
      packet.loss = is_silent_ && continuity.may_be_unfinished(position)
                        ? Loss::kWithin
                        : continuity.loss_at(position);
    }
    if (coded->pts != AV_NOPTS_VALUE) coded->pts = wrap(coded->pts);
    coded->dts = AV_NOPTS_VALUE;
    packet.coded = std::move(coded);
    return packet;
  }
  return std::nullopt;
}

// Until the demultiplexer is open, any PID may turn out to be recorded.
bool FeedReader::records(int pid) const {
  FeedPacket unused;
  return !format_ || std::ranges::any_of(std::span(format_->streams, format_->nb_streams),
                                         [&](const AVStream* stream) {
                                           return stream->id == pid && label(*stream, unused);
                                         });
}

// By its place in the programme's latest table, since an encoder that restarts may use other PIDs.
bool FeedReader::label(const AVStream& stream, FeedPacket& packet) const {
  for (const AVProgram* programme : std::span(format_->programs, format_->nb_programs)) {
    std::size_t pictures = 0;
    std::size_t sounds = 0;
    std::optional<std::size_t> place;
    for (const unsigned index : std::span(programme->stream_index, programme->nb_stream_indexes)) {
      const AVMediaType type = format_->streams[index]->codecpar->codec_type;
      if (type != AVMEDIA_TYPE_VIDEO && type != AVMEDIA_TYPE_AUDIO) continue;
      std::size_t& count = type == AVMEDIA_TYPE_VIDEO ? pictures : sounds;
      if (format_->streams[index] == &stream) place = count;
      ++count;
    }
    if (pictures == 0) continue;
    packet.codec = stream.codecpar->codec_id;
    if (stream.codecpar->codec_type != AVMEDIA_TYPE_AUDIO) return place == 0;
    const AVDictionaryEntry* language = av_dict_get(stream.metadata, "language", nullptr, 0);
    if (language != nullptr) packet.language = language->value;
    packet.sound_track = place;
    return place.has_value();
  }
  return false;
}

}  // namespace kvod::capture
