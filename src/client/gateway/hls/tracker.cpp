#include "client/gateway/hls/tracker.h"

#include <algorithm>
#include <utility>

namespace kvod::gateway::hls {
namespace {

using Buffer = PlayerSession::Report::Buffer;

constexpr Seconds kLeadIn = 2;       // from the start of the first segment to the first picture
constexpr Seconds kLeastMove = 0.3;  // CMCD's lengths are rounded to a tenth
constexpr Seconds kNearlyDry = 1;
constexpr Duration kSurelyPaused = std::chrono::milliseconds(2500);

}  // namespace

Tracker::Tracker(Time now, const Timeline& timeline, FrameIndex start, PlayerSession& session)
    : timeline_(timeline),
      segments_(timeline),
      session_(session),
      buffer_(now, segments_),
      picture_(timeline.time_of(start)),
      moved_at_(now) {}

void Tracker::is_sent_to(Seconds start) {
  course_ = Course::kSentOff;
  picture_ = start;
}

void Tracker::jumped(Time now, const Request& request) {
  const SegmentIndex segment = request.resource.segment;
  // Nothing else tells a seek from going on, in a request that follows none here.
  if (request.cmcd.is_seeking && course_ != Course::kSentOff) course_ = Course::kUnderWay;
  switch (std::exchange(course_, Course::kUnderWay)) {
    case Course::kCameBack:
      // The picture is somewhere before this segment, so only a place beyond shows that it plays.
      picture_ = segments_.start_of(segment);
      if (request.resumed_at) session_.began_unasked(request.resumed_at);
      return;
    case Course::kOutOfSight:
      // This is no seek, and the film that it has taken elsewhere still shows that it plays.
      picture_ = std::min(picture_, segments_.start_of(segment));
      return;
    case Course::kSentOff:
      begin(now, request);
      break;
    case Course::kUnderWay:
      picture_ = buffer_.earliest_target(segment, request.capacity);
      // A page tells of its seeks itself, with their dates. This request may have been held up.
      if (source_ != Source::kPage) session_.sought(now);
  }
  moved_at_ = now;
  if (source_ != Source::kPage && !request.cmcd.buffered) name_estimate(picture_, false, now);
}

void Tracker::begin(Time now, const Request& request) {
  const SegmentIndex segment = request.resource.segment;
  session_.set_off(now);
  if (segment == segments_.at(picture_)) return;
  picture_ = segments_.start_of(segment);
  // Many players begin at the film's start, whatever the playlist says.
  if (segment == 0) session_.began_unasked();
}

void Tracker::asked(Time now, const Request& request, SegmentIndex first_lacking) {
  ends_at_ = kNever;
  const auto [buffered, starved, is_seeking] = request.cmcd;
  if (source_ == Source::kPage) return;
  source_ = buffered ? Source::kCmcd : Source::kFetches;
  if (!buffered) return;
  const Seconds said = std::max(0.0, segments_.start_of(first_lacking) - *buffered);
  const bool leads_in = said < picture_ && said > picture_ - kLeadIn && *buffered < kLeadIn;
  if (!leads_in && std::abs(said - picture_) > kLeastMove) {
    picture_ = said;
    moved_at_ = now;
  }
  const Buffer buffer = starved || *buffered < kNearlyDry ? Buffer::kDry : Buffer::kFed;
  session_.reports(now, {picture_, buffer, starved ? 1U : 0U});
}

void Tracker::given(Time now, const Request& request, std::size_t bytes) {
  const SegmentIndex next = request.resource.segment + 1;
  const bool is_last = next == segments_.count();
  buffer_.give(now, request.resource.segment, bytes);
  if (source_ == Source::kCmcd && is_last &&
      now < moved_at_ + kSurelyPaused + to_duration(segments_.usual_length())) {
    ends_at_ = moved_at_ + to_duration(timeline_.length() - picture_);
  }
  if (source_ != Source::kFetches) return;
  const Seconds passed = buffer_.earliest_picture(next, request.capacity);
  const bool has_played = passed > picture_;
  has_played ? session_.plays() : session_.fetches();
  picture_ = std::max(picture_, passed);
  if (has_played || is_last) name_estimate(picture_, is_last, buffer_.given_at(picture_));
}

// Once it has asked for pictures, those say better whether it plays.
void Tracker::given_other_part() {
  if (course_ == Course::kSentOff) session_.fetches();
}

void Tracker::hear(Time now, const PageReport& report) {
  session_.spoke(now);
  const Duration delay = now - std::min(report.pressed_at, now);
  if (report.key == PageReport::Key::kSeek) session_.sought(now, delay);
  constexpr Duration kOldestKey = std::chrono::seconds(10);  // report.js tells of no older one
  if (report.key == PageReport::Key::kOther) {
    session_.key_pressed_since(now - std::max(kOldestKey, delay), delay);
  }
  if (!report.place) return;
  source_ = Source::kPage;
  ends_at_ = kNever;
  picture_ = *report.place;
  session_.reports(
      now, {picture_, report.stalls ? Buffer::kDry : Buffer::kUnknown, report.stalls.value_or(0)});
}

void Tracker::lost_sight() {
  fell_silent();
  course_ = course_ == Course::kCameBack ? course_ : Course::kOutOfSight;
  session_.lost_sight();
}

// CMCD rides on requests, and after the last segment there are none.
void Tracker::is_there(Time now) {
  if (now + to_duration(PlayerSession::kLastMoments) < ends_at_) return;
  name_estimate(timeline_.time_of(timeline_.extent.last()), true, now);
}

void Tracker::name_estimate(Seconds place, bool finished, Time at) {
  session_.reached({timeline_.frame_at(place), finished, Evidence::kFetched}, at);
}

}  // namespace kvod::gateway::hls
