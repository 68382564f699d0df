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
// Each direction of a line that was cut comes back at its own next repeat.
constexpr Duration kTimeToHeal = 3s;
constexpr Seconds kLongestSkip = 65;  // players' keys go up to a minute
// Receipts come late, so a player that is this near when the film ends has had it all.
constexpr Seconds kLatestReceipt = 15;
constexpr Seconds kFirstTimestamp =
    static_cast<Seconds>(media::ts::Muxer::kDelay) / media::ts::kTicksPerSecond;

Status status_of(const settop::Notice& refusal) {
  if (refusal.refusal == box::Refusal::kNoSuchTitle) return kNotFound;
  if (refusal.refusal == box::Refusal::kNoRoom) return kNotEnoughBandwidth;
  return refusal.may_pass() ? kUnavailable : kForbidden;
}

}  // namespace

Session::Session(Order order, Carrier carrier, Player& player, const Services& services,
                 const boost::asio::any_io_executor& strand)
    : order_(std::move(order)),
      carrier_(std::move(carrier)),
      player_(player),
      next_check_(strand),
      services_(services),
      tuner_(services.rack),
      session_(order_.film, tuner_, *this),
      rtp_(std::random_device()()),
      outage_{.looked_at = io::Loop::now()} {}

void Session::attach() {
  tuner_.plug({.token = order_.token,
               .owner_names_place = true,
               .waits_at_end = true,
               .passes_film_on_clear = true,
               .brings_no_grant = true},
              std::shared_ptr<Screen>(shared_from_this(), &session_), next_check_.get_executor());
  keep_checking();
}

void Session::play(Range range, int scale) {
  goodbye_.reset();
  // Stock players open every film with a range from 0, so that is not the viewer's choice.
  const bool is_first = !session_.has_been_admitted();
  const bool is_unasked = is_first && range.from == 0 && !order_.cue.is_given;
  // A player that names a time is going on in the master that it had. Any other begins anew.
  const bool takes_new_master = is_first && range.from.value_or(0) == 0 && order_.replacement;
  const Title& master = takes_new_master ? *order_.replacement : order_.title;
  if (order_.audio_track > 0 && order_.audio_track >= master.audio_tracks.size()) {
    return player_.answer(Response::refusal(kNotFound, kNoSuchTrack));
  }
  if (takes_new_master) {
    order_.title = master;
    session_.forget_grant();
  }
  if (is_first && range.from.value_or(0) == 0 && order_.cue.is_given) range.from = order_.cue.time;
  if (!is_first && range.from) range.from = follow_seek(*range.from);
  const Seconds furthest = session_.furthest_jump(io::Loop::now());
  if (range.from > furthest) range.from = furthest;
  scale < 0 ? session_.sought(io::Loop::now()) : session_.key_pressed();
  const bool same_course = session_.is_open() && !range.from && scale == scale_;
  if (same_course && !paused_) return confirm(shown_);

  wanted_ = Wanted{.scale = scale, .afresh = !same_course};
  if (is_first) wanted_->opens_at = range.from;
  // The store has 0 for a film that has ended.
  if (!is_first && !session_.is_open() && scale < 0) wanted_->frame = key_frame_before(shown_);
  // Players expect the key frame before, and skip to the exact time themselves.
  if (range.from) wanted_->frame = key_frame_before(order_.title.timeline.frame_at(*range.from));
  if (is_first && !range.from && order_.cue.is_live) wanted_->frame = box::kLiveEdge;
  request();
  if (is_unasked) session_.began_unasked();
}

// Returns the time in the film that the player means.
Seconds Session::follow_seek(Seconds to) {
  // FFmpeg names a timestamp.
  if (order_.user_agent.starts_with("Lavf")) to = std::max(0.0, to - kFirstTimestamp);
  const Seconds place = order_.title.timeline.time_of(shown_);
  // A viewer who skips on from a start that they never asked for has not given up their place.
  if (to < place || to > place + kLongestSkip) session_.sought(io::Loop::now());
  return to;
}

FrameIndex Session::key_frame_before(FrameIndex frame) const {
  const Timeline& timeline = order_.title.timeline;
  return timeline.first_frame(timeline.block_of(std::min(frame, timeline.extent.last())));
}

void Session::pause() {
  paused_ = true;
  carrier_.expect_new_ports();
  session_.key_pressed();
  tuner_.press({Button::kPause});
}

void Session::call_off_play() {
  if (!std::exchange(wanted_, std::nullopt)) return;
  flowing_ = false;  // the box pauses at the target of a jump, so the next PLAY starts afresh
  pause();
  player_.answer(
      Response::refusal(kUnavailable, "it was still waiting its turn at the next control"));
}

// FFmpeg also tears a session down to start over by TCP, when no datagram has come.
void Session::tear_down() {
  if (!session_.has_been_admitted() || receipts_.nothing_got_through()) return;
  session_.quit();
  services_.passes.drop(order_.key, session_.grant());
}

std::string Session::parameters(const std::string& names) const {
  std::string answer;
  for (const auto name : absl::StrSplit(names, absl::ByAnyChar(": \r\n"))) {
    if (absl::EqualsIgnoreCase(name, "position")) {
      answer += fmt::format("position: {:.3f}\r\n", order_.title.timeline.time_of(shown_));
    } else if (absl::EqualsIgnoreCase(name, "scale")) {
      answer += fmt::format("scale: {}\r\n", paused_ || !session_.is_open() ? 0 : scale_);
    }
  }
  return answer;
}

// The old film flows on until the new takes effect, which on a full cluster can take a while.
void Session::request() {
  const std::optional<FrameIndex> frame = wanted_->frame;
  const int scale = wanted_->scale;
  if (!session_.is_open()) {
    session_.open(io::Loop::now(), frame, box::Opening::kChosen);
  } else if (frame) {
    tuner_.press({Button::kJump, static_cast<double>(*frame)});
  } else if (scale == 1) {
    tuner_.press({Button::kPlay});
  } else {
    tuner_.press({Button::kScan, static_cast<double>(scale)});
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
    tuner_.press({Button::kPause});
    return request();
  }
  if (afresh && frame != key_frame_before(frame) && wanted_->lead_in.empty() &&
      order_.title.video.codec == VideoCodec::kH264) {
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
  tuner_.press({Button::kPause});
  boost::asio::post(services_.encoders, [weak = weak_from_this(), run,
                                         timeline = order_.title.timeline,
                                         strand = next_check_.get_executor()] {
    if (weak.expired()) return;
    std::vector<Bytes> pictures;
    try {
      pictures = playout::encode_lead_in(timeline, *run.block, run.first);
    } catch (const std::exception& error) {
      spdlog::warn("resuming at a key frame: {}", error.what());
    }
    boost::asio::post(strand, [weak, frame = run.first, pictures = std::move(pictures)]() mutable {
      const auto self = weak.lock();
      if (self && self->wanted_ && self->wanted_->stage == Wanted::LeadIn::kEncoding &&
          self->wanted_->frame == frame) {
        self->tuner_.attempt([&] { self->take_lead_in(std::move(pictures)); });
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
  flowing_ = true;
  shown_ = frame;
  // Such a time is of a longer film, which had this one's name.
  const bool overshoots =
      wanted_->opens_at > order_.title.timeline.length() + PlayerSession::kLastMoments;
  started_at_ = overshoots ? std::nullopt : std::optional(frame);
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
  order_.title = title;
  if (order_.audio_track >= title.audio_tracks.size()) order_.audio_track = 0;
  services_.passes.keep(order_.key, session_.grant(), services_.date());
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
  if (notice.live) order_.title.timeline.extent = notice.live->extent;
  // The box cannot start beyond what the film has, and a live edge means nothing once it is over.
  if (notice.kind == Kind::kAdmitted && wanted_ && wanted_->frame > notice.frame) {
    wanted_->frame = notice.frame;
  }
  if (notice.kind == Kind::kAdmitted) session_.takes_film();
  player_.set_watching(session_.is_open());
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
  } else if (notice.kind == Kind::kEnded && !wanted_) {
    send_or_keep([this] { reach_end(); });
  } else if (notice.kind == Kind::kClosed) {
    closed(notice);
  }
}

void Session::reach_end() {
  const Timeline& timeline = order_.title.timeline;
  const Seconds missed =
      timeline.length() - timeline.time_of(scale_ > 1 ? shown_ : receipts_.reached().value_or(0));
  const bool ends_in_a_gap =
      scale_ == 1 && timeline.length() - timeline.time_of(shown_) > PlayerSession::kLastMoments;
  // A start at the very end is over before any receipt can come.
  const bool had_nothing_left =
      timeline.length() - timeline.time_of(started_at_.value_or(0)) <= PlayerSession::kLastMoments;
  if (started_at_ && (missed <= kLatestReceipt || had_nothing_left) && !ends_in_a_gap) {
    name_place(timeline.extent.last(), true, io::Loop::now());
  }
  services_.passes.note_end(order_.key, session_.grant());
  session_.suspend();
}

// A player says when it pauses, so what it has received is what it has shown. But mpv says nothing,
// and reads on into a cache of minutes.
void Session::name_place(FrameIndex frame, bool finished, Time at) {
  session_.reached(
      {frame, finished, order_.pauses_unheard() ? Evidence::kFetched : Evidence::kReported}, at);
}

void Session::closed(const settop::Notice& notice) {
  if (!wanted_ && !paused_) emit([](playout::Playout& playout) { return playout.finish(); });
  flowing_ = false;
  const bool has_ended = notice.close_reason == box::CloseReason::kEnd ||
                         notice.close_reason == box::CloseReason::kSuspended;
  if (notice.close_reason && !has_ended) services_.passes.drop(order_.key, session_.grant());
  if (wanted_ && has_ended) {
    wanted_->frame = wanted_->frame.value_or(key_frame_before(shown_));  // it ended under a PLAY
    if (wanted_->stage != Wanted::LeadIn::kEncoding) request();
    return;
  }
  if (std::exchange(wanted_, std::nullopt)) {
    player_.answer(Response::refusal(notice.close_reason ? kForbidden : kUnavailable, notice.text));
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
  if (!session_.is_open() || !flowing_ || paused_ || held_since_) return;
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
    self->tuner_.attempt([&] {
      self->keep_time();
      self->say_goodbye();
      self->read_receipts();
      self->follow_receipts();
    });
    self->keep_checking();
  });
}

void Session::read_receipts() {
  for (const std::string& packet : carrier_.receive_rtcp()) {
    if (RtpStream::is_receiver_report(packet)) receipts_.expect_reports();
    heard_rtcp(packet);
  }
  if (const auto newest = carrier_.acknowledgement(io::Loop::now())) {
    if (receipts_.host_acknowledged(newest->at, newest->control_bytes)) session_.takes_film();
  }
}

// The player is out of touch while its film is held, and while this gateway does not run.
void Session::follow_outage(Time now) {
  const Duration length = now - held_since_.value_or(outage_.looked_at);
  outage_.looked_at = now;
  if (length >= outage_.length || now > outage_.lasted_until + kTimeToHeal) {
    outage_ = {length, now, now};
  }
  session_.was_cut_off(outage_.length);
}

// The film waits for a player that is too far behind or has gone, until it has had all of it.
void Session::follow_receipts() {
  follow_outage(io::Loop::now());
  if (!session_.is_open()) return;
  // Until a new session's film flows, the receipts are of the last one's.
  if (const auto frame = receipts_.reached(); frame && flowing_) {
    name_place(*frame, false, receipts_.reached_at());
  }
  const Duration behind = receipts_.unacknowledged_for(io::Loop::now());
  if (paused_ || behind > kMostUnacknowledged) player_.close_if_vanished();
  // The pause would call off a control that waits.
  if (behind > kMostUnacknowledged && !wanted_) {
    held_since_ = held_since_.value_or(io::Loop::now() - behind);
    tuner_.run([](Time now, settop::SetTop& set_top) { set_top.hold(now); });
  } else if (behind == Duration::zero() && held_since_) {
    held_since_.reset();
    tuner_.run([](Time now, settop::SetTop& set_top) { set_top.release(now); });
  }
}

}  // namespace kvod::gateway::rtsp
