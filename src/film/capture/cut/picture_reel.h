#pragma once

#include "film/capture/cut/clock_runs.h"
#include "film/capture/cut/picture_timer.h"
#include "film/capture/feed/backlog.h"
#include "film/ingest/read/decoder.h"

namespace kvod::capture {

// A feed's pictures that have yet to be recorded. They are decoded only as they are needed, so a
// backlog takes no more memory than the feed did.
class PictureReel {
 public:
  void add(FeedPacket packet);

  // At least so many, if they have come. In the order of showing.
  const std::deque<Picture>& first(std::size_t count);
  void drop_while(const std::function<bool(const Picture&)>& is_past);
  // That picture has been recorded, and so have all before it. This recorder may never have had it.
  void drop_through(const Mark& mark);

  const AVPacket* last_dropped() const { return last_dropped_packet_.get(); }  // or null

  // Those that are not decoded yet, and those of the present group of pictures that are.
  std::vector<FeedPacket> coded() const;
  // What the latest pictures' own headers say. Its numerator is 0 if they say nothing.
  AVRational declared_rate() const { return declared_rate_; }

 private:
  struct Sent {
    FeedPacket packet;
    std::int64_t number = 0;
    bool damaged = false;  // by a loss in it, or since the key frame before it
    bool shown = false;    // its picture has left the decoder
  };

  bool decode_one();
  std::deque<Sent>::iterator find_part_of(const FeedPacket& whole);
  void resume_with(const FeedPacket& packet);
  void take_back_provisional();
  void remember(FeedPacket packet);
  void send(const Sent& sent);
  bool is_overtaken(const Sent& sent) const;
  void receive(bool provisional);
  Sent* find_sent(std::int64_t number);
  bool is_in_decoder(const Sent& sent) const;
  std::vector<Stamp> stamps_until(Date date) const;
  void flush();

  ClockRuns runs_;
  Backlog waiting_;
  PictureTimer timer_;
  std::deque<Picture> decoded_;
  std::optional<ingest::Decoder> decoder_;
  AVCodecID codec_ = AV_CODEC_ID_NONE;
  std::deque<Sent> sent_;           // all that the next pictures may refer to
  std::optional<Sent> last_shown_;  // by the present decoder
  std::int64_t last_key_ = 0;       // the number of that packet
  std::optional<Stamp> last_dropped_;
  std::shared_ptr<const AVPacket> last_dropped_packet_;
  AVRational declared_rate_{0, 1};
  std::int64_t packets_ = 0;
  std::int64_t since_key_ = 0;
  bool damaged_ = false;  // until the next key frame
};

}  // namespace kvod::capture
