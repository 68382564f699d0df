#include "film/capture/cut/picture_reel.h"

#include "film/ingest/read/libav_versions.h"

namespace kvod::capture {
namespace {

constexpr std::size_t kMostUnshown = 64;  // H.264 holds back 16 pictures, of two fields each
constexpr std::size_t kLongestGroup = 600;
constexpr std::int64_t kNoNumber = -1;

// The decoder tells each picture the number of its packet, since a timestamp may be missing.
av::Owned<AVPacket> numbered(const FeedPacket& packet, std::int64_t number) {
  av::Owned<AVPacket> coded(av_packet_clone(packet.coded.get()));
  coded->pos = number;
  ingest::note_position(*coded);
  return coded;
}

}  // namespace

const std::deque<Picture>& PictureReel::first(std::size_t count) {
  while (decoded_.size() < count && decode_one()) {
  }
  return decoded_;
}

void PictureReel::drop_while(const std::function<bool(const Picture&)>& is_past) {
  while (!first(1).empty() && is_past(decoded_.front())) decoded_.pop_front();
}

void PictureReel::drop_through(Ticks pts) {
  if (std::exchange(dropped_through_, pts) == pts) return;
  const auto is_it = [pts](const FeedPacket& packet) {
    return packet.coded && packet.coded->pts == pts;
  };
  const auto is_to_come = [&] {
    return std::ranges::any_of(decoded_,
                               [&](const Picture& one) { return one.stamp.pts == pts; }) ||
           std::ranges::any_of(unshown_, is_it, &Sent::packet) ||
           std::ranges::any_of(waiting_.packets(), is_it);
  };
  // The clock may have jumped on the way there. But the other recorder may also have had a picture
  // that this one has lost, and then only the clock can tell.
  constexpr Seconds kSameClock = 60;
  bool passed = false;
  drop_while([&](const Picture& picture) {
    const Ticks before = ticks_between(picture.stamp.pts, pts);
    const bool is_near = std::abs(seconds_of(before)) < kSameClock;
    const bool waits = std::ranges::any_of(unshown_, is_it, &Sent::packet);
    const bool undecodable = is_near && before < 0 && waits;
    return !std::exchange(passed, passed || before == 0) &&
           ((is_near && before >= 0) || (!undecodable && is_to_come()));
  });
}

std::vector<FeedPacket> PictureReel::coded() const {
  std::vector<FeedPacket> packets = group_;
  std::ranges::copy_if(waiting_.packets(), std::back_inserter(packets),
                       [](const FeedPacket& packet) { return packet.coded != nullptr; });
  return packets;
}

bool PictureReel::decode_one() {
  if (waiting_.empty()) return false;
  FeedPacket packet = waiting_.pop();
  if (!packet.coded || packet.codec != codec_) flush();
  if (!packet.coded) return true;
  if (std::exchange(codec_, packet.codec) != packet.codec) group_.clear();
  if ((packet.coded->flags & AV_PKT_FLAG_KEY) != 0 || group_.size() == kLongestGroup) {
    group_.clear();
  }
  if (!decoder_) {
    // The feed may have been only late, and then its pictures refer to those before the silence.
    decoder_.emplace(codec_);
    for (const FeedPacket& earlier : group_) {
      decoder_->send(numbered(earlier, kNoNumber).get());
      receive();
    }
  }
  group_.push_back(packet);
  unshown_.push_back({packet, packets_++});
  if (unshown_.size() > kMostUnshown) unshown_.pop_front();
  decoder_->send(numbered(packet, unshown_.back().number).get());
  receive();
  return true;
}

void PictureReel::receive() {
  while (av::Owned<AVFrame> frame = decoder_->receive()) {
    const auto sent = std::ranges::find(unshown_, ingest::position_of(*frame), &Sent::number);
    if (sent == unshown_.end()) continue;
    declared_rate_ = decoder_->codec().framerate;
    const AVPacket& coded = *sent->packet.coded;
    const bool is_key = (coded.flags & AV_PKT_FLAG_KEY) != 0;
    since_key_ = is_key ? 0 : since_key_ + 1;
    damaged_ = (damaged_ && !is_key) || frame->decode_error_flags != 0 ||
               (coded.flags & AV_PKT_FLAG_CORRUPT) != 0;
    const Stamp stamp{
        .arrival = sent->packet.arrival, .since_key = since_key_, .damaged = damaged_};
    timer_.pass({stamp, std::move(frame), sent->packet.coded, sent->number, codec_}, decoded_);
    unshown_.erase(sent);
  }
}

// The last pictures before a silence would otherwise stay in the decoder.
void PictureReel::flush() {
  if (!decoder_) return;
  decoder_->send(nullptr);
  receive();
  decoder_.reset();
  unshown_.clear();
}

}  // namespace kvod::capture
