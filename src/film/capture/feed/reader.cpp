#include "film/capture/feed/reader.h"

#include "film/media/ts/packet.h"
#include "protocol/wire/packet.h"

namespace kvod::capture {
namespace {

// DVB repeats each PMT within 0.5 s. A multiplex that has been filtered may lack some for good.
constexpr std::chrono::seconds kPatienceForATable{2};

std::vector<const AVStream*> streams_of(const AVFormatContext& format, const AVProgram& programme,
                                        AVMediaType type) {
  std::vector<const AVStream*> streams;
  for (const unsigned index : std::span(programme.stream_index, programme.nb_stream_indexes)) {
    if (format.streams[index]->codecpar->codec_type == type) {
      streams.push_back(format.streams[index]);
    }
  }
  return streams;
}

}  // namespace

std::size_t give_from(ByteView& unread, std::span<std::uint8_t> out) {
  const std::size_t count = std::min(out.size(), unread.size());
  std::ranges::copy(unread.first(count), out.begin());
  unread = unread.subspan(count);
  return count;
}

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
  if (transport_.resume()) {
    format_.reset();
    unlabelled_.clear();
  }
  return {.arrival = heard_at_};
}

std::optional<FeedPacket> FeedReader::next_of_stretch() {
  while (format_ || open()) {
    while (!unlabelled_.empty() && !awaits_an_earlier_programme()) {
      FeedPacket packet = std::move(unlabelled_.front());
      unlabelled_.pop_front();
      if (label(*format_->streams[packet.coded->stream_index], packet)) return packet;
    }
    av::Owned<AVPacket> coded(av_packet_alloc());
    if (av_read_frame(format_.get(), coded.get()) < 0) {
      io_->eof_reached = 0;
      break;
    }
    if (coded->pts != AV_NOPTS_VALUE) coded->pts = wrap(coded->pts);
    coded->dts = AV_NOPTS_VALUE;
    const Loss loss = loss_of(*coded);
    unlabelled_.push_back(
        {.arrival = heard_at_, .coded = std::move(coded), .loss = loss, .provisional = is_silent_});
  }
  return std::nullopt;
}

// FFmpeg's own mark of a loss lands on the picture before the one that has suffered it.
Loss FeedReader::loss_of(const AVPacket& coded) {
  if (coded.pos < 0) return Loss::kNone;  // it is not the first in its PES packet
  Continuity& continuity = transport_.stream(format_->streams[coded.stream_index]->id);
  const std::int64_t position = origin_ + coded.pos;
  return is_silent_ && continuity.may_be_unfinished(position) ? Loss::kWithin
                                                              : continuity.loss_at(position);
}

// Its PID.
std::optional<int> FeedReader::picture_of(const AVProgram& programme) const {
  const std::vector pictures = streams_of(*format_, programme, AVMEDIA_TYPE_VIDEO);
  return pictures.empty() ? std::nullopt : std::optional(pictures.front()->id);
}

// The first that is known to list a picture, or null.
const AVProgram* FeedReader::first_listed() const {
  for (const AVProgram* each : std::span(format_->programs, format_->nb_programs)) {
    if (picture_of(*each)) return each;
  }
  return nullptr;
}

// The first whose picture has ever been sent, if any has. A multiplex that has been filtered may
// keep the tables of programmes that it has lost.
const AVProgram* FeedReader::programme() const {
  for (const AVProgram* each : std::span(format_->programs, format_->nb_programs)) {
    const std::optional<int> picture = picture_of(*each);
    if (picture && transport_.has_carried(*picture)) return each;
  }
  return first_listed();
}

// Whether an earlier programme may yet turn out to have a picture.
bool FeedReader::awaits_an_earlier_programme() const {
  const AVProgram* first = programme();
  if (first == nullptr || first->id == programme_number_ ||
      heard_at_ > unlabelled_.front().arrival + kPatienceForATable) {
    return false;
  }
  const std::span programmes(format_->programs, format_->nb_programs);
  return std::any_of(programmes.begin(), std::ranges::find(programmes, first),
                     [this](const AVProgram* earlier) {
                       return earlier->nb_stream_indexes == 0 || picture_of(*earlier);
                     });
}

// Until the demultiplexer is open, any PID may turn out to be recorded.
bool FeedReader::records(int pid) const {
  if (!format_) return true;
  const AVProgram* first = programme();
  const auto has = [&](AVMediaType type) {
    return std::ranges::count(streams_of(*format_, *first, type), pid, &AVStream::id) > 0;
  };
  return first != nullptr && (has(AVMEDIA_TYPE_VIDEO) || has(AVMEDIA_TYPE_AUDIO));
}

// Empty until a programme is being recorded. An earlier one takes over once its picture is sent.
std::optional<std::set<int>> FeedReader::needed_pids() const {
  const AVProgram* first = format_ ? programme() : nullptr;
  if (first == nullptr || !transport_.has_carried(picture_of(*first).value())) return std::nullopt;
  std::set<int> needed{media::ts::kAssociationPid};
  bool is_later = false;
  for (const AVProgram* each : std::span(format_->programs, format_->nb_programs)) {
    needed.insert(each->pmt_pid);
    if (is_later) continue;
    for (const AVMediaType type : {AVMEDIA_TYPE_VIDEO, AVMEDIA_TYPE_AUDIO}) {
      for (const AVStream* stream : streams_of(*format_, *each, type)) needed.insert(stream->id);
    }
    is_later = each == first;
  }
  return needed;
}

bool FeedReader::is_a_table(int pid) const {
  const std::span programmes(format_->programs, format_->nb_programs);
  return pid == media::ts::kAssociationPid ||
         std::ranges::count(programmes, pid, &AVProgram::pmt_pid) > 0;
}

Bytes FeedReader::pare(ByteView datagram) {
  namespace ts = media::ts;
  constexpr int kPaddingPid = 0x1FFF;
  std::optional<std::set<int>> needed = needed_pids();
  Bytes pared;
  for (ByteView rest = datagram; !rest.empty(); rest = rest.subspan(ts::kPacketBytes)) {
    // It takes the whole feed to find packets that do not lie evenly in their datagrams.
    if (rest.size() < ts::kPacketBytes || rest[0] != ts::kSyncByte) {
      return {datagram.begin(), datagram.end()};
    }
    const int pid = ts::pid_of(rest);
    Flow& flow = flows_[pid];
    if (heard_at_ > flow.until + kSilence) flow.since = heard_at_;
    flow.until = heard_at_;
    // A stream may begin before the table that lists it has been read.
    const bool may_be_listed = heard_at_ <= flow.since + kPatienceForATable;
    if (pid != kPaddingPid && (!needed || needed->contains(pid) || may_be_listed)) {
      pared.insert(pared.end(), rest.begin(), rest.begin() + ts::kPacketBytes);
    }
    // The reader has yet to see this table, which may list any stream that follows it.
    if (needed && is_a_table(pid)) needed.reset();
  }
  return pared;
}

// Says whether the packet is to be recorded.
bool FeedReader::label(const AVStream& stream, FeedPacket& packet) {
  const AVProgram* first = programme();
  if (first == nullptr) return false;
  programme_number_ = first->id;
  packet.programme = {first->id, first != first_listed()};
  Lineup lineup;
  for (const AVStream* sound : streams_of(*format_, *first, AVMEDIA_TYPE_AUDIO)) {
    if (sound == &stream) packet.sound_track = lineup.size();
    const AVCodecParameters& codec = *sound->codecpar;
    lineup.push_back({sound->id, ingest::marks_of(*sound),
                      Bytes(codec.extradata, codec.extradata + codec.extradata_size)});
  }
  if (!lineup_ || *lineup_ != lineup) lineup_ = std::make_shared<Lineup>(std::move(lineup));
  packet.lineup = lineup_;
  packet.reception.listening_since = listening_since_;
  packet.codec = stream.codecpar->codec_id;
  picture_pid_ = picture_of(*first).value_or(-1);
  if (stream.id != picture_pid_) return packet.sound_track.has_value();
  packet.begins_afresh = !std::exchange(has_given_a_picture_, true);
  return true;
}

}  // namespace kvod::capture
