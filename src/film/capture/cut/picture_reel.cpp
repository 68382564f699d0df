#include "film/capture/cut/picture_reel.h"

#include "film/ingest/read/libav_versions.h"

namespace kvod::capture {
namespace {

constexpr std::int64_t kMostUnshown = 64;  // H.264 holds back 16 pictures, of two fields each
constexpr std::size_t kLongestGroup = 600;

Stamp stamp_of(const FeedPacket& packet) {
  return {.pts = packet.coded->pts, .arrival = packet.arrival, .reception = packet.reception};
}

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

void PictureReel::add(FeedPacket packet) {
  if (packet.coded) packet.reception = runs_.receive(packet);
  waiting_.push(std::move(packet));
}

const std::deque<Picture>& PictureReel::first(std::size_t count) {
  while ((decoded_.size() < count || (!decoded_.empty() && decoded_.back().stamp.provisional)) &&
         decode_one()) {
  }
  return decoded_;
}

void PictureReel::drop_while(const std::function<bool(const Picture&)>& is_past) {
  while (!first(1).empty() && is_past(decoded_.front())) {
    last_dropped_ = decoded_.front().stamp;
    last_dropped_packet_ = decoded_.front().coded;
    decoded_.pop_front();
  }
}

void PictureReel::drop_through(const Mark& mark) {
  const std::optional<Stamp> found =
      runs_.find(mark, stamps_until(after(mark.latest, ClockRuns::kMostSkew)));
  if (!found) {
    return drop_while([&](const Picture& one) { return one.stamp.arrival < mark.earliest; });
  }
  const std::int64_t run = found->reception.run;
  const auto is_it = [&](const Stamp& one) {
    return one.pts == mark.pts && one.reception.run == run && one.arrival == found->arrival;
  };
  const auto has_it = [&](const FeedPacket& one) { return one.coded && is_it(stamp_of(one)); };
  drop_while([&](const Picture& picture) {
    if (last_dropped_ && is_it(*last_dropped_)) return false;
    const Stamp& own = picture.stamp;
    const bool is_of_the_run = own.reception.run == run;
    if (is_of_the_run ? ticks_between(own.pts, mark.pts) >= 0 : own.reception.run < run) {
      return true;
    }
    // A slight jump or a wild timestamp may lie on the way there. But one that the decoder has
    // passed over is not worth waiting for.
    const auto sent = std::ranges::find_if(
        sent_, [&](const Sent& one) { return is_in_decoder(one) && has_it(one.packet); });
    if (sent != sent_.end()) {
      return !is_of_the_run && (own.since_key > 0 || picture.number < sent->number);
    }
    return std::ranges::any_of(decoded_, is_it, &Picture::stamp) ||
           std::ranges::any_of(waiting_.packets(), has_it);
  });
}

// Of the last picture that was dropped, and of each later one that may have been sent by then.
std::vector<Stamp> PictureReel::stamps_until(Date date) const {
  std::vector<Stamp> stamps;
  const auto add = [&](const FeedPacket& packet) {
    if (packet.coded && packet.coded->pts != AV_NOPTS_VALUE) stamps.push_back(stamp_of(packet));
  };
  if (last_dropped_) stamps.push_back(*last_dropped_);
  for (const Picture& picture : decoded_) stamps.push_back(picture.stamp);
  for (const Sent& sent : sent_) {
    if (is_in_decoder(sent)) add(sent.packet);
  }
  for (const FeedPacket& packet : waiting_.packets()) {
    if (packet.coded && packet.arrival > after(date, packet.reception.most_delay)) break;
    add(packet);
  }
  return stamps;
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

bool PictureReel::is_in_decoder(const Sent& sent) const {
  return decoder_ && !sent.shown && sent.number >= packets_ - kMostUnshown;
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
  const bool goes_on = !sent_.empty() && packet.loss == Loss::kNone && !packet.is_key();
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
  const bool damaged = packet.loss == Loss::kWithin || (follows_damage && !packet.is_key());
  if (packet.is_key()) {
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

// A decoder that has missed a key frame gives the last pictures before the loss after later ones.
// Such a picture's frame has passed, so the layout would take it for a jump of the clock.
bool PictureReel::is_overtaken(const Sent& sent) const {
  if (!last_shown_ || sent.number > last_shown_->number) return false;
  const Stamp own = stamp_of(sent.packet);
  const Stamp last = stamp_of(last_shown_->packet);
  return own.pts != AV_NOPTS_VALUE && last.pts != AV_NOPTS_VALUE &&
         ticks_between(own.pts, last.pts) > 0 &&
         (damaged_ || own.reception.run == last.reception.run);
}

void PictureReel::receive(bool provisional) {
  while (av::Owned<AVFrame> frame = decoder_->receive()) {
    Sent* sent = find_sent(ingest::position_of(*frame));
    if (sent == nullptr || std::exchange(sent->shown, true)) continue;
    if (is_overtaken(*sent)) continue;
    last_shown_ = *sent;
    declared_rate_ = decoder_->codec().framerate;
    since_key_ = sent->packet.is_key() ? 0 : since_key_ + 1;
    damaged_ = (damaged_ && since_key_ > 0) || frame->decode_error_flags != 0 || sent->damaged;
    const Stamp stamp{.arrival = sent->packet.arrival,
                      .since_key = since_key_,
                      .damaged = damaged_,
                      .provisional = provisional,
                      .reception = sent->packet.reception};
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
  last_shown_.reset();
}

}  // namespace kvod::capture
