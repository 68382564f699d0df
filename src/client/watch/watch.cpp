#include "client/watch/watch.h"

#include <absl/strings/ascii.h>

#include "base/core/timecode.h"
#include "base/os/log.h"
#include "client/watch/keyboard.h"
#include "client/watch/projector.h"

namespace kvod::watch {
namespace {

using namespace std::chrono_literals;
using settop::Notice;
using Button = settop::Press::Button;

constexpr std::string_view kNewToken = "token ";
constexpr Duration kLastSaveCheck = 20ms;
constexpr Duration kReaderCheck = 100ms;

// Whether the frames that the reader has yet to take are no longer wanted.
bool breaks_off(const Notice& notice) {
  using enum Notice::Kind;
  if (notice.kind == kClosed) return notice.close_reason != box::CloseReason::kEnd;
  return notice.kind == kPaused || notice.kind == kScanning ||
         (notice.kind == kPlaying && !notice.automatic);
}

// A reader may fall behind, so it is to the box as a decoder is. A file takes all that it is given.
settop::SetTop::Options box_for(const Outlet& outlet, settop::SetTop::Options options) {
  if (!outlet.is_file()) options.decoder = {.delay = 0, .capacity = 60, .has_clock = false};
  return options;
}

class Viewing final : public settop::Screen {
 public:
  Viewing(const cluster::Cluster& cluster, const Options& options)
      : options_(options),
        outlet_(options.output),
        udp_(loop_, settop::udp_options(cluster)),
        set_top_(udp_, cluster, box_for(outlet_, options.box), *this),
        audio_track_(options.audio_track) {}

  void run() {
    {
      const io::StopSignals signals(loop_, [this](Time now) { quit(now); });
      set_top_.open(io::Loop::now(), options_.title, options_.start);
      loop_.run();
    }
    keyboard_.reset();
    projector_.reset();
    if (failure_) std::rethrow_exception(failure_);
  }

  void tune(const Title& title) override {
    title_ = title;
    try {
      projector_.emplace(title, audio_track_, outlet_, projector_signals());
      outlet_.begin();
    } catch (const Error&) {
      end(std::current_exception());
      return;
    }
    follow_.set(io::Loop::now() + kReaderCheck);
    keyboard_.emplace([this](std::string input) {
      loop_.post([this, input = std::move(input)](Time now) { obey(now, input); });
    });
    if (keyboard_->is_terminal()) os::log(fmt::format("{}\n\n", kKeyHelp));
  }

  void show(const box::FrameRun& run) override {
    if (!projector_) return;
    projector_->show(run);
    if (!projector_->is_behind()) return;
    loop_.post([this](Time now) {
      if (!projector_->is_behind()) return;
      at_the_picture(now, Picture::kOnScreen, [&] { set_top_.hold(now); });
    });
  }

  void tell(const Notice& notice) override {
    if (notice.kind == Notice::Kind::kRefused) {
      end(std::make_exception_ptr(Error("cannot watch \"{}\": {}", options_.title, notice.text)));
      return;
    }
    os::log(fmt::format("{}\n", options_.json ? notice.to_json() : notice.text));
    if (!options_.json) offer(notice.others);
    if (notice.live) title_.timeline.extent = notice.live->extent;
    if (notice.kind == Notice::Kind::kScanning) scan_speed_ = notice.speed;
    if (notice.kind == Notice::Kind::kClosed) finish_.set(io::Loop::now());
    if (notice.close_reason > box::CloseReason::kQuit) {
      end(std::make_exception_ptr(Error("cannot go on with \"{}\"", options_.title)));
    }
    if (projector_ && !outlet_.is_file() && breaks_off(notice)) break_off(notice);
    // At the close there are no frames to hold for, but B-frames may be waiting to be written.
    if ((notice.kind == Notice::Kind::kGap || notice.kind == Notice::Kind::kClosed) && projector_) {
      const Duration length = to_duration(title_.timeline.time_of(notice.count));
      projector_->add([length](playout::Playout& playout) { return playout.hold(length); });
    }
  }

 private:
  enum class Picture : std::uint8_t { kOnScreen, kWhereItStops };

  void offer(const std::vector<box::ScreenPlace>& others) const {
    for (const auto& [screen, place, reached_at] : others) {
      if (place.resume_frame() == 0) continue;
      os::log(fmt::format("Screen {} was at {}{}\n", screen, place.is_estimate() ? "about " : "",
                          timecode(title_.timeline.time_of(place.frame))));
    }
  }

  void break_off(const Notice& notice) {
    projector_->drop_frames();
    const bool pauses_play =
        notice.kind == Notice::Kind::kPaused && last_break_.kind != Notice::Kind::kScanning;
    const bool ends_pause = notice.kind == Notice::Kind::kPlaying &&
                            last_break_.kind == Notice::Kind::kPaused &&
                            last_break_.frame == notice.frame;
    if (ends_pause) {
      projector_->go_on();
    } else if (!pauses_play) {
      projector_->forget_frames();
    }
    last_break_ = notice;
  }

  Projector::Signals projector_signals() {
    return {.moved_on = [this] { loop_.post([this](Time now) { name_picture(now); }); },
            .caught_up = [this] { loop_.post([this](Time now) { set_top_.release(now); }); },
            .ended = [this](const std::exception_ptr& failure) { end(failure); }};
  }

  void name_picture(Time now, Picture which = Picture::kOnScreen) {
    std::optional<FrameIndex> frame = projector_->seen(now);
    if (which == Picture::kWhereItStops) frame = projector_->stops_at(now);
    if (frame && !outlet_.is_file()) set_top_.showing(now, *frame);
  }

  // A reader moves on, or goes away, also while nothing is written.
  void follow_reader(Time now) {
    name_picture(now);
    try {
      outlet_.reader_has_gone() ? end(nullptr) : follow_.set(now + kReaderCheck);
    } catch (const Error&) {
      end(std::current_exception());
    }
  }

  void at_the_picture(Time now, Picture which, const std::function<void()>& control) {
    if (!projector_) return control();
    projector_->stand_still(true);
    name_picture(now, which);
    control();
    projector_->stand_still(false);
  }

  // From either thread.
  void end(const std::exception_ptr& failure) {
    if (failure) std::call_once(failed_, [&] { failure_ = failure; });
    loop_.post([this](Time now) { quit(now); });
  }

  void quit(Time now) {
    at_the_picture(now, Picture::kOnScreen, [&] { set_top_.press(now, {Button::kQuit}); });
    outlet_.switch_off();
    finish_.set(now);
  }

  void obey(Time now, const std::string& input) {
    const std::string words(absl::StripAsciiWhitespace(input));
    const box::State state = set_top_.box().state();
    std::optional<settop::Press> press;
    if (words == (keyboard_->is_terminal() ? "a" : "audio")) {
      next_audio_track();
    } else if (keyboard_->is_terminal()) {
      const int speed = state == box::State::kScanning ? scan_speed_ : 0;
      press = press_for(input, state, speed, title_.timeline.length());
    } else if (!words.empty()) {
      try {
        if (input.size() > kLongestLine) {
          throw Error("a command has at most {} bytes", kLongestLine);
        }
        if (words.starts_with(kNewToken)) {
          return set_top_.renew_token(words.substr(kNewToken.size()));
        }
        press = settop::Press::parse(words);
      } catch (const std::runtime_error& error) {
        os::log(fmt::format("kvod: {}\n", error.what()));
      }
    }
    if (!press) return;
    if (press->button == Button::kQuit) return quit(now);
    const Picture which =
        press->button == Button::kBookmark ? Picture::kOnScreen : Picture::kWhereItStops;
    at_the_picture(now, which, [&] { set_top_.press(now, *press); });
  }

  void next_audio_track() {
    if (title_.audio_tracks.empty()) return;
    audio_track_ = (audio_track_ + 1) % title_.audio_tracks.size();
    projector_->add([track = audio_track_](playout::Playout& playout) {
      playout.select_audio(track);
      return Bytes{};
    });
    if (options_.json) return;
    os::log(fmt::format("Audio track {} ({})\n", audio_track_, title_.audio_tracks[audio_track_]));
  }

  void stop_once_saved(Time now) {
    set_top_.box().finished() ? loop_.stop() : finish_.set(now + kLastSaveCheck);
  }

  const Options& options_;
  Outlet outlet_;
  io::Loop loop_;
  io::Udp udp_;
  settop::SetTop set_top_;
  io::Timer finish_{loop_, [this](Time now) { stop_once_saved(now); }};
  io::Timer follow_{loop_, [this](Time now) { follow_reader(now); }};
  Title title_;
  Notice last_break_;
  std::size_t audio_track_;
  int scan_speed_ = 0;
  std::once_flag failed_;
  std::exception_ptr failure_;
  std::optional<Projector> projector_;
  std::optional<Keyboard> keyboard_;
};

}  // namespace

void watch(const cluster::Cluster& cluster, const Options& options) {
  Viewing(cluster, options).run();
}

}  // namespace kvod::watch
