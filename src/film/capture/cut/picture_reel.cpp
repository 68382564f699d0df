#include "film/capture/cut/picture_reel.h"

#include "film/ingest/read/libav_versions.h"

namespace kvod::capture {
namespace {

constexpr std::int64_t kMostUnshown = 64;  // H.264 holds back 16 pictures, of two fields each
constexpr std::size_t kLongestGroup = 600;
constexpr Seconds kSameClock = 60;  // times that are further apart may have a jump between them

bool is_key(const FeedPacket& packet) { return (packet.coded->flags & AV_PKT_FLAG_KEY) != 0; }

bool is_repeated_by(const AVPacket& part, const AVPacket& whole) {
  const int common = std::min(part.size, whole.size);
  return part.pts == whole.pts && std::equal(part.data, part.data + common, whole.data);
}

// Whether a break between the two was a dropout, and not a delay.
bool is_cut_off_from(const FeedPacket& last, const FeedPacket& next) {
  constexpr Seconds kMostReordering = 1;
  if (last.coded->pts == AV_NOPTS_VALUE || next.coded->pts == AV_NOPTS_VALUE) {
    return next.loss == Loss::kBefore;
  }
  return std::abs(seconds_of(ticks_between(last.coded->pts, next.coded->pts))) > kMostReordering;
}

}  // namespace

const std::deque<Picture>& PictureReel::first(std::size_t count) {
  while ((decoded_.size() < count || (!decoded_.empty() && decoded_.back().stamp.provisional)) &&
         decode_one()) {
  }
  return decoded_;
}

void PictureReel::drop_while(const std::function<bool(const Picture&)>& is_past) {
  while (!first(1).empty() && is_past(decoded_.front())) {
    last_dropped_ = decoded_.front().stamp;
    decoded_.pop_front();
  }
}

void PictureReel::drop_through(Ticks pts) {
  if (std::exchange(dropped_through_, pts) == pts) return;
  const auto is_it = [pts](const FeedPacket& packet) {
    return packet.coded && packet.coded->pts == pts;
  };
  const auto is_to_come = [&] {
    return std::ranges::any_of(decoded_,
                               [&](const Picture& one) { return one.stamp.pts == pts; }) ||
           is_in_decoder(pts) || std::ranges::any_of(waiting_.packets(), is_it);
  };
  // The clock may have jumped on the way there. But the other recorder may also have had a picture
  // that this one has lost, and then only the clock can tell.
  bool passed = false;
  drop_while([&](const Picture& picture) {
    const Ticks before = ticks_between(picture.stamp.pts, pts);
    const bool is_near = std::abs(seconds_of(before)) < kSameClock;
    const bool waits = is_in_decoder(pts);
    const bool undecodable = is_near && before < 0 && waits;
    return !std::exchange(passed, passed || before == 0) &&
           ((is_near && before >= 0) || (!undecodable && is_to_come()));
  });
}

void PictureReel::drop_stale(Ticks pts, Date arrival) {
  constexpr Seconds kLongestWait = 3;  // of a picture for its frame, after a jump of the clock
  drop_while([&](const Picture& picture) {
    const Seconds later = seconds_of(ticks_between(pts, picture.stamp.pts));
    const bool follows = later > 0 && later < kSameClock;
    return !follows && after(picture.stamp.arrival, kLongestWait) < arrival;
  });
}

std::vector<FeedPacket> PictureReel::coded() const {
  std::vector<FeedPacket> packets;
  for (const Sent& sent : sent_) {
    if (sent.number >= last_key_) packets.push_back(sent.packet);
  }
  std::ranges::copy_if(waiting_.packets(), std::back_inserter(packets),
                       [](const FeedPacket& packet) { return packet.coded != nullptr; });
  return packets;
}

bool PictureReel::is_in_decoder(Ticks pts) const {
  return decoder_ && std::ranges::any_of(sent_, [&](const Sent& sent) {
           return !sent.shown && sent.number >= packets_ - kMostUnshown &&
                  sent.packet.coded->pts == pts;
         });
}

PictureReel::Sent* PictureReel::find_sent(std::int64_t number) {
  const auto found = std::ranges::find(sent_, number, &Sent::number);
  return found == sent_.end() ? nullptr : &*found;
}

bool PictureReel::decode_one() {
  if (waiting_.empty()) return false;
  // After a dropout, the count of packets may fit by chance, so that another picture's end passes
  // for the rest of the one that was cut short. Only the next picture shows that.
  const std::deque<FeedPacket>& next = waiting_.packets();
  if (!decoder_ && next[0].coded && find_part_of(next[0]) != sent_.end()) {
    if (next.size() == 1) return false;
    if (next[1].coded && is_cut_off_from(next[0], next[1])) waiting_.pop();
  }
  FeedPacket packet = waiting_.pop();
  if (!packet.coded || packet.codec != codec_ || packet.begins_afresh) flush();
  if (!packet.coded) return true;
  if (!decoder_) resume_with(packet);
  const bool provisional = packet.provisional;
  remember(std::move(packet));
  send(sent_.back());
  receive(provisional);
  return true;
}

std::deque<PictureReel::Sent>::iterator PictureReel::find_part_of(const FeedPacket& whole) {
  return std::ranges::find_if(sent_, [&](const Sent& sent) {
    return sent.packet.provisional && is_repeated_by(*sent.packet.coded, *whole.coded);
  });
}

// The feed may have been only late. Then its pictures refer to those before the break, some of them
// are shown before those, and the first may be the whole of one that was cut short.
void PictureReel::resume_with(const FeedPacket& packet) {
  if (std::exchange(codec_, packet.codec) != packet.codec || packet.begins_afresh) sent_.clear();
  // A decoder would make the pictures up to the next key frame out of those before the dropout.
  if (!sent_.empty() && is_cut_off_from(sent_.back().packet, packet)) sent_.clear();
  const auto repeated = find_part_of(packet);
  const bool goes_on = !sent_.empty() && packet.loss == Loss::kNone && !is_key(packet);
  if (repeated != sent_.end() || goes_on) take_back_provisional();
  if (repeated != sent_.end()) packets_ = repeated->number;
  sent_.erase(repeated, sent_.end());
  for (Picture& picture : decoded_) picture.stamp.provisional = false;
  decoder_.emplace(codec_);
  for (Sent& sent : sent_) {
    sent.packet.provisional = false;
    send(sent);
    receive(false);
  }
}

void PictureReel::take_back_provisional() {
  for (; !decoded_.empty() && decoded_.back().stamp.provisional; decoded_.pop_back()) {
    if (Sent* sent = find_sent(decoded_.back().number)) sent->shown = false;
  }
  const std::optional<Stamp> last = decoded_.empty() ? last_dropped_ : decoded_.back().stamp;
  if (!last) return;
  since_key_ = last->since_key;
  damaged_ = last->damaged;
  timer_.rewind_to(last->pts);
}

// The first pictures of an open group refer to the group before.
void PictureReel::remember(FeedPacket packet) {
  const bool follows_damage =
      packet.loss == Loss::kBefore || (!sent_.empty() && sent_.back().damaged);
  const bool damaged = packet.loss == Loss::kWithin || (follows_damage && !is_key(packet));
  if (is_key(packet)) {
    const std::int64_t key_before = std::exchange(last_key_, packets_);
    std::erase_if(sent_, [&](const Sent& sent) {
      const bool is_done = sent.shown || sent.number < packets_ - kMostUnshown;
      return is_done && sent.number < key_before && key_before < last_key_;
    });
  }
  sent_.push_back({std::move(packet), packets_++, damaged});
  if (sent_.size() > kLongestGroup) sent_.pop_front();
}

// The decoder tells each picture the number of its packet, since a timestamp may be missing.
void PictureReel::send(const Sent& sent) {
  const av::Owned<AVPacket> coded(av_packet_clone(sent.packet.coded.get()));
  coded->pos = sent.number;
  ingest::note_position(*coded);
  decoder_->send(coded.get());
}

void PictureReel::receive(bool provisional) {
  while (av::Owned<AVFrame> frame = decoder_->receive()) {
    Sent* sent = find_sent(ingest::position_of(*frame));
    if (sent == nullptr || std::exchange(sent->shown, true)) continue;
    declared_rate_ = decoder_->codec().framerate;
    since_key_ = is_key(sent->packet) ? 0 : since_key_ + 1;
    damaged_ = (damaged_ && since_key_ > 0) || frame->decode_error_flags != 0 || sent->damaged;
    const Stamp stamp{.arrival = sent->packet.arrival,
                      .since_key = since_key_,
                      .damaged = damaged_,
                      .provisional = provisional};
    timer_.pass(
        {stamp, std::move(frame), sent->packet.coded, sent->number, codec_, sent->packet.lineup},
        decoded_);
  }
}

// The last pictures before a break would otherwise stay in the decoder.
void PictureReel::flush() {
  if (!decoder_) return;
  decoder_->send(nullptr);
  receive(true);
  decoder_.reset();
}

}  // namespace kvod::capture
