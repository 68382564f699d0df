#pragma once

#include <set>

#include "film/capture/feed/clock.h"
#include "film/capture/feed/transport.h"
#include "film/ingest/read/sound_marks.h"
#include "film/media/ts/libav.h"

namespace kvod::capture {

namespace av = media::av;

struct SoundStream {
  int pid = 0;
  ingest::SoundMarks marks;
  Bytes extradata;  // what its decoder needs of the table

  bool operator==(const SoundStream&) const = default;
};
// The sound that a programme's table lists.
using Lineup = std::vector<SoundStream>;

struct Programme {
  int number = 0;
  bool stands_in = false;  // for an earlier one, whose picture is listed but has never been sent
};

// One coded picture, or one frame of sound, of a feed's first programme.
struct FeedPacket {
  std::optional<std::size_t> sound_track;  // its place in the lineup. Empty for a picture
  AVCodecID codec = AV_CODEC_ID_NONE;
  Programme programme;
  std::shared_ptr<const Lineup> lineup;
  std::optional<int> channel;  // the only one that is wanted, once the sound has been given a track
  Date arrival;
  std::shared_ptr<const AVPacket> coded;  // its time is wrapped. Null: a break in the feed
  Loss loss = Loss::kNone;
  // It was given up at a break in the feed. If it was not whole, and the rest comes, it comes
  // again.
  bool provisional = false;
  bool begins_afresh = false;  // a picture that follows from none that is before it here
  Reception reception;

  bool is_key() const { return (coded->flags & AV_PKT_FLAG_KEY) != 0; }
};

// Moves as much as fits from the front of `unread`, as a reader's source must.
std::size_t give_from(ByteView& unread, std::span<std::uint8_t> out);

// Takes MPEG-TS apart as it comes, with no probing, so that it holds nothing back for long.
class FeedReader {
 public:
  // Longer than any feed rests between pictures, and short enough that the last ones before a
  // dropout are still recorded in their own time.
  static constexpr std::chrono::milliseconds kSilence{500};

  // `source` gives 0 once the feed has been silent for so long, and is asked again after that.
  FeedReader(av::Source source, std::function<Date()> date);
  FeedReader(const FeedReader&) = delete;

  // Blocks. When the pictures stop or the tables change, it gives all that it has, and then a
  // packet with no contents.
  FeedPacket next();
  // Without its padding, and streams that no reader would record. The source may call it, on each
  // datagram that it is about to give.
  Bytes pare(ByteView datagram);

 private:
  struct Flow {
    Date since;
    Date until;
  };

  std::size_t hear(const av::Source& source, std::span<std::uint8_t> out);
  bool have_pictures_stopped();
  bool open();
  std::optional<FeedPacket> next_of_stretch();
  Loss loss_of(const AVPacket& coded);
  std::optional<int> picture_of(const AVProgram& programme) const;
  const AVProgram* first_listed() const;
  const AVProgram* programme() const;
  bool awaits_an_earlier_programme() const;
  bool records(int pid) const;
  std::optional<std::set<int>> needed_pids() const;
  bool is_a_table(int pid) const;
  bool label(const AVStream& stream, FeedPacket& packet);

  std::function<Date()> date_;
  Date listening_since_ = date_();
  Transport transport_;
  av::Source source_;
  Date heard_at_;
  bool is_silent_ = false;
  bool has_given_a_picture_ = false;
  std::deque<FeedPacket> unlabelled_;
  std::optional<int> programme_number_;  // of the last packet that was labelled
  std::shared_ptr<const Lineup> lineup_;
  std::map<int, Flow> flows_;  // by PID, of what has been pared
  int picture_pid_ = -1;
  std::int64_t picture_packets_ = 0;
  std::optional<Date> picture_heard_at_;  // empty during a break
  std::int64_t origin_ = 0;               // the transport's position where the demultiplexer began
  av::Owned<AVIOContext> io_;
  av::Owned<AVFormatContext> format_;
};

}  // namespace kvod::capture
