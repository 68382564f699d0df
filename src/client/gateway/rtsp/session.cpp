#include "client/gateway/rtsp/session.h"

#include <algorithm>
#include <random>

namespace kvod::gateway::rtsp {

using Button = settop::Press::Button;
using Kind = settop::Notice::Kind;

Session::Session(Film film, Player& player)
    : film_(std::move(film)), player_(player), rtp_(std::random_device()()) {}

void Session::play(Range range, int scale) {
  const bool same_course = open_ && !range.from && scale == scale_;
  if (same_course && !paused_) return confirm(shown_);
  if (!same_course) playout_.reset();

  wanted_ = Wanted{.scale = scale};
  if (range.from) {
    // From the key frame before, as players expect; they skip to the exact time themselves.
    const Timeline& timeline = film_.title.timeline;
    const FrameIndex frame = std::min(timeline.frame_at(*range.from), timeline.frames - 1);
    wanted_->frame = timeline.first_frame(timeline.block_of(frame));
  }
  request();
}

void Session::pause() {
  paused_ = true;
  player_.tuner().press({Button::kPause});
}

void Session::request() {
  const auto [frame, scale] = *wanted_;
  Tuner& tuner = player_.tuner();
  if (!open_) return tuner.open(film_.title.name, frame);
  tuner.press({Button::kPause});
  if (frame) {
    tuner.press({Button::kJump, static_cast<double>(*frame)});
  } else if (scale == 1) {
    tuner.press({Button::kPlay});
  } else {
    tuner.press({Button::kScan, static_cast<double>(scale)});
  }
}

void Session::started(FrameIndex frame, int scale) {
  scale_ = scale;
  if (!wanted_ || wanted_->frame.value_or(frame) != frame) return;
  if (scale != wanted_->scale) {
    wanted_->frame.reset();  // the position is right; now for the speed
    return request();
  }
  if (!playout_) {
    playout_.emplace(film_.title, playout::Options{.splice = playout::Splice::kCompatible,
                                                   .audio_track = film_.audio_track,
                                                   .start = film_.title.timeline.time_of(frame)});
  }
  wanted_.reset();
  paused_ = false;
  confirm(frame);
}

void Session::confirm(FrameIndex frame) {
  const Timeline& timeline = film_.title.timeline;
  player_.answer(
      {kOk,
       {{"Range", fmt::format("npt={:.3f}-{:.3f}", timeline.time_of(frame),
                              scale_ > 0 ? timeline.length() : 0.0)},
        {"Scale", std::to_string(scale_)},
        {"RTP-Info", fmt::format("url={};seq={};rtptime={}", film_.url, rtp_.next_sequence(),
                                 RtpStream::timestamp(playout_->clock()))}}});
}

template <typename Make>
void Session::emit(Make make) {
  if (!playout_) return;
  try {
    const Seconds clock = playout_->clock();
    player_.carrier().send_rtp(rtp_.pack(make(*playout_), clock));
  } catch (const Error& error) {
    player_.abandon(error.what());
  }
}

void Session::show(const box::FrameRun& run) {
  shown_ = run.last;
  emit([&](playout::Playout& playout) { return playout.present(run); });
}

void Session::tell(const settop::Notice& notice) {
  if (notice.kind == Kind::kAdmitted) open_ = true;
  if (notice.kind == Kind::kAdmitted || notice.kind == Kind::kPlaying ||
      notice.kind == Kind::kScanning) {
    started(notice.frame, notice.speed);
  } else if (notice.kind == Kind::kRefused && wanted_) {
    wanted_.reset();
    player_.answer(Response::refusal(kNotEnoughBandwidth, notice.text));
  } else if (notice.kind == Kind::kGap) {
    const Duration length = to_duration(film_.title.timeline.time_of(notice.count));
    emit([&](playout::Playout& playout) { return playout.hold(length); });
  } else if (notice.kind == Kind::kClosed) {
    open_ = false;
    if (!wanted_) return player_.carrier().send_rtcp(rtp_.goodbye());
    wanted_->frame = wanted_->frame.value_or(shown_);  // the film ended under a PLAY
    request();
  }
}

}  // namespace kvod::gateway::rtsp
