#include "client/gateway/rtsp/session.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <random>

#include "client/gateway/rtsp/pass_book.h"
#include "film/media/ts/muxer.h"

namespace kvod::gateway::rtsp {

namespace {

using namespace std::chrono_literals;
using Button = settop::Press::Button;
using Kind = settop::Notice::Kind;

constexpr Duration kCheckEvery = 250ms;
constexpr Duration kCheckEveryInAScan = 30ms;  // which keeps the clock reference coming
constexpr Duration kReportEvery = 5s;
// A host is asked after every second, so this allows for two answers that are lost.
constexpr Duration kMostUnacknowledged = 4s;
constexpr Seconds kLongestSkip = 65;  // players' keys go up to a minute
constexpr Seconds kFirstTimestamp =
    static_cast<Seconds>(media::ts::Muxer::kDelay) / media::ts::kTicksPerSecond;

Status status_of(const settop::Notice& refusal) {
  if (refusal.refusal == box::Refusal::kNoSuchTitle) return kNotFound;
  if (refusal.refusal == box::Refusal::kNoRoom) return kNotEnoughBandwidth;
  return refusal.may_pass() ? kUnavailable : kForbidden;
}

}  // namespace

Session::Session(Order order, Carrier carrier, Player& player,
                 const boost::asio::any_io_executor& strand)
    : order_(std::move(order)),
      carrier_(std::move(carrier)),
      player_(player),
      next_check_(strand),
      rtp_(std::random_device()()) {}

Session::~Session() {
  set_open(false);
  if (!tuner_ || !receipts_.nothing_got_through()) return;
  tuner_->run([](Time, settop::SetTop& set_top) { set_top.delivered(0); });
}

void Session::attach(const Services& services) {
  services_ = &services;
  tuner_.emplace(services.rack,
                 settop::SetTop::Options{.token = order_.token, .owner_names_place = true},
                 weak_from_this(), next_check_.get_executor());
  keep_checking();
}

void Session::play(Range range, int scale) {
  goodbye_.reset();
  if (!pass_) {
    range = opening_range(range);
  } else if (range.from) {
    range.from = follow_seek(*range.from);
  }
  place_chosen_ |= scale < 0;
  const bool same_course = open_ && !range.from && scale == scale_;
  if (same_course && !paused_) return confirm(shown_);

  wanted_ = Wanted{.scale = scale, .afresh = !same_course};
  // The store has 0 for a film that has ended.
  if (pass_ && !open_ && scale < 0) wanted_->frame = key_frame_before(shown_);
  // Players expect the key frame before, and skip to the exact time themselves.
  if (range.from) wanted_->frame = key_frame_before(order_.title.timeline.frame_at(*range.from));
  request();
}

// Stock players open every film with a range from 0, so that is not the viewer's choice.
Range Session::opening_range(Range asked) {
  const bool names_a_time = asked.from.value_or(0) != 0;
  place_chosen_ = names_a_time || !asked.from || order_.cue.is_given;
  return names_a_time || !order_.cue.is_given ? asked : Range{order_.cue.time};
}

// Returns the time in the film that the player means.
Seconds Session::follow_seek(Seconds to) {
  // FFmpeg names a timestamp.
  if (order_.is_ffmpeg) to = std::max(0.0, to - kFirstTimestamp);
  const Seconds place = order_.title.timeline.time_of(shown_);
  // A viewer who skips on from a start that they never asked for has not given up their place.
  place_chosen_ |= to < place || to > place + kLongestSkip;
  return to;
}

FrameIndex Session::key_frame_before(FrameIndex frame) const {
  const Timeline& timeline = order_.title.timeline;
  return timeline.first_frame(timeline.block_of(std::min(frame, timeline.frames - 1)));
}

void Session::pause() {
  paused_ = true;
  carrier_.expect_new_ports();
  tuner_->press({Button::kPause});
}

std::string Session::parameters(const std::string& names) const {
  std::string answer;
  for (const auto name : absl::StrSplit(names, absl::ByAnyChar(": \r\n"))) {
    if (absl::EqualsIgnoreCase(name, "position")) {
      answer += fmt::format("position: {:.3f}\r\n", order_.title.timeline.time_of(shown_));
    } else if (absl::EqualsIgnoreCase(name, "scale")) {
      answer += fmt::format("scale: {}\r\n", paused_ || !open_ ? 0 : scale_);
    }
  }
  return answer;
}

// The old film flows on until the new takes effect, which on a full cluster can take a while.
void Session::request() {
  const std::optional<FrameIndex> frame = wanted_->frame;
  const int scale = wanted_->scale;
  Tuner& tuner = *tuner_;
  const std::optional<Pass>& pass = pass_ ? pass_ : order_.pass;
  if (!open_ && !pass) {
    tuner.open(order_.title.name, frame);
  } else if (!open_) {
    tuner.open(
        pass->redeem(services_->keys.get(), order_.token.claim.screen_id(), auth::wall_now()),
        frame);
  } else if (frame) {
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
  if (wanted_->stage == Wanted::LeadIn::kEncoding) return;
  const bool afresh = wanted_->afresh || !flowing_;
  if (scale != wanted_->scale) {
    flowing_ = false;
    wanted_->frame.reset();  // the position is right; now for the speed
    tuner_->press({Button::kPause});
    return request();
  }
  if (afresh && frame != key_frame_before(frame) && wanted_->lead_in.empty()) {
    flowing_ = false;
    wanted_->frame = frame;
    wanted_->stage = Wanted::LeadIn::kAwaitsBlock;
    return;
  }
  if (afresh) restart_film(frame);
  wanted_.reset();
  paused_ = false;
  confirm(kept_.empty() || scale != 1 ? frame : shown_ + 1);
  for (const auto& send : std::exchange(kept_, {})) send();
}

// The box waits meanwhile, and then goes back to the frame.
void Session::encode_lead_in(const box::FrameRun& run) {
  wanted_->stage = Wanted::LeadIn::kEncoding;
  if (run.first != wanted_->frame) return take_lead_in({});
  tuner_->press({Button::kPause});
  boost::asio::post(services_->encoders, [weak = weak_from_this(), run,
                                          timeline = order_.title.timeline,
                                          strand = next_check_.get_executor()] {
    if (weak.expired()) return;
    std::vector<Bytes> pictures;
    try {
      pictures = playout::encode_lead_in(timeline, *run.block, run.first);
    } catch (const Error& error) {
      spdlog::warn("resuming at a key frame: {}", error.what());
    }
    boost::asio::post(strand, [weak, frame = run.first, pictures = std::move(pictures)]() mutable {
      const auto self = weak.lock();
      if (self && self->wanted_ && self->wanted_->stage == Wanted::LeadIn::kEncoding &&
          self->wanted_->frame == frame) {
        self->take_lead_in(std::move(pictures));
      }
    });
  });
}

void Session::take_lead_in(std::vector<Bytes> pictures) {
  if (pictures.empty()) wanted_->frame = key_frame_before(*wanted_->frame);
  wanted_->stage = Wanted::LeadIn::kNone;
  wanted_->lead_in = std::move(pictures);
  request();
}

void Session::restart_film(FrameIndex frame) {
  const Seconds start = order_.title.timeline.time_of(frame);
  if (playout_) {
    receipts_.jumped_to(io::Loop::now(), frame);
    rtp_ahead_ = rtp_clock() - start;
    playout_->restart(start);
  } else {
    playout_.emplace(order_.title,
                     playout::Options{playout::Splice::kHold, order_.audio_track, start});
  }
  playout_->lead_in(std::move(wanted_->lead_in));
  kept_.clear();
  named_.reset();
  flowing_ = true;
  shown_ = frame;
}

Seconds Session::rtp_clock() const { return playout_ ? playout_->clock() + rtp_ahead_ : 0; }

void Session::confirm(FrameIndex frame) {
  const Timeline& timeline = order_.title.timeline;
  player_.answer(
      {kOk,
       {{"Range", fmt::format("npt={:.3f}-{:.3f}", timeline.time_of(frame),
                              scale_ > 0 ? timeline.length() : 0.0)},
        {"Scale", std::to_string(scale_)},
        {"RTP-Info", fmt::format("url={};seq={};rtptime={}", order_.url, rtp_.next_sequence(),
                                 RtpStream::timestamp(rtp_clock()))}}});
}

template <typename Make>
void Session::emit(Make make) {
  if (!flowing_) return;
  try {
    const Seconds clock = rtp_clock();
    carrier_.send_rtp(rtp_.pack(make(*playout_), clock));
  } catch (const Error& error) {
    player_.abandon(error.what());
  }
}

// A title may have been given a new master since the player asked about it.
void Session::tune(const Title& title) {
  if (pass_) return;
  order_.title = title;
  if (order_.audio_track >= title.audio_tracks.size()) order_.audio_track = 0;
  const auth::Keys keys = services_->keys.get();
  const ScreenId screen = order_.token.claim.screen_id();
  const auth::WallTime now = auth::wall_now();
  // A viewing that goes on keeps its date, or each pass would buy a later one.
  const bool goes_on = order_.pass && order_.pass->holds(keys, screen, now);
  pass_ =
      Pass::issue(keys, screen, title.id, goes_on ? order_.pass->serial : Pass::fresh_serial(now));
}

// Film that followed the answer to a PAUSE would outlive the flush of a player that is seeking.
void Session::send_or_keep(std::function<void()> send) {
  if (!flowing_) return;
  paused_ ? kept_.push_back(std::move(send)) : send();
}

void Session::show(const box::FrameRun& run) {
  if (wanted_ && wanted_->stage == Wanted::LeadIn::kAwaitsBlock) return encode_lead_in(run);
  send_or_keep([this, run] {
    shown_ = run.last;
    const Time now = io::Loop::now();
    emit([&](playout::Playout& playout) { return playout.present(run); });
    receipts_.sent(run.last, {now, carrier_.control_bytes(), rtp_.packets()});
  });
}

void Session::tell(const settop::Notice& notice) {
  if (notice.kind == Kind::kAdmitted) set_open(true);
  if (notice.kind == Kind::kClosed) set_open(false);
  player_.set_watching(open_);
  if (notice.kind == Kind::kAdmitted || notice.kind == Kind::kPlaying ||
      notice.kind == Kind::kScanning) {
    started(notice.frame, notice.speed);
  } else if (notice.refusal && wanted_) {
    wanted_.reset();
    player_.answer(Response::refusal(status_of(notice), notice.text));
  } else if (notice.kind == Kind::kGap) {
    send_or_keep([this, count = notice.count] {
      emit([&](playout::Playout& playout) { return playout.show_slate(count); });
    });
  } else if (notice.kind == Kind::kClosed) {
    closed(notice);
  }
}

void Session::set_open(bool open) {
  if (std::exchange(open_, open) == open || !pass_) return;
  open ? services_->passes.begin(order_.key, *pass_) : services_->passes.end(order_.key, *pass_);
}

void Session::closed(const settop::Notice& notice) {
  if (!wanted_ && !paused_) emit([](playout::Playout& playout) { return playout.finish(); });
  flowing_ = false;
  if (wanted_ && notice.close_reason == box::CloseReason::kEnd) {
    wanted_->frame = wanted_->frame.value_or(key_frame_before(shown_));  // it ended under a PLAY
    if (wanted_->stage != Wanted::LeadIn::kEncoding) request();
    return;
  }
  if (std::exchange(wanted_, std::nullopt)) {
    player_.answer(Response::refusal(kForbidden, notice.text));
  }
  goodbye_ = {notice.text, io::Loop::now() + carrier_.time_to_drain()};
  say_goodbye();
}

void Session::say_goodbye() {
  if (!goodbye_ || io::Loop::now() < goodbye_->due) return;
  carrier_.send_rtcp(report() + rtp_.goodbye(goodbye_->reason));
  goodbye_.reset();
}

void Session::heard_request() {
  read_receipts();
  receipts_.player_spoke();
  follow_receipts();
}

void Session::heard_rtcp(std::string_view packet) {
  if (const auto packets = rtp_.packets_reported(packet)) receipts_.player_reported(*packets);
}

std::string Session::report() const {
  return rtp_.report(std::chrono::system_clock::now(), rtp_clock());
}

void Session::keep_time() {
  if (!open_ || !flowing_ || paused_ || holding_) return;
  const Time now = io::Loop::now();
  if (scale_ != 1) emit([&](playout::Playout& playout) { return playout.keep_time(now); });
  if (now < next_report_) return;
  next_report_ = now + kReportEvery;
  carrier_.send_rtcp(report());
}

void Session::keep_checking() {
  next_check_.expires_after(scale_ == 1 || paused_ ? kCheckEvery : kCheckEveryInAScan);
  next_check_.async_wait([weak = weak_from_this()](const boost::system::error_code&) {
    const auto self = weak.lock();
    if (!self) return;
    self->keep_time();
    self->say_goodbye();
    self->read_receipts();
    self->follow_receipts();
    self->keep_checking();
  });
}

void Session::read_receipts() {
  for (const std::string& packet : carrier_.receive_rtcp()) {
    if (RtpStream::is_receiver_report(packet)) receipts_.expect_reports();
    heard_rtcp(packet);
  }
  if (const auto newest = carrier_.acknowledgement(io::Loop::now())) {
    receipts_.host_acknowledged(newest->at, newest->control_bytes);
  }
}

// The film waits for a player that is too far behind or has gone, until it has had all of it.
void Session::follow_receipts() {
  if (!open_) return;
  // Until a new session's film flows, the receipts are of the last one's.
  if (const auto frame = receipts_.reached(); frame && flowing_) {
    const std::pair place(*frame, place_chosen_);
    if (std::exchange(named_, place) != place) {
      tuner_->reached(*frame, place_chosen_, receipts_.reached_at());
    }
  }
  const Duration behind = receipts_.unacknowledged_for(io::Loop::now());
  if (paused_ || behind > kMostUnacknowledged) player_.close_if_vanished();
  // The pause would call off a control that waits.
  if (behind > kMostUnacknowledged && !wanted_) {
    holding_ = true;
    tuner_->run([](Time now, settop::SetTop& set_top) { set_top.hold(now); });
  } else if (behind == Duration::zero() && std::exchange(holding_, false)) {
    tuner_->run([](Time now, settop::SetTop& set_top) { set_top.release(now); });
  }
}

}  // namespace kvod::gateway::rtsp
