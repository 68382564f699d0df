#include "client/watch/projector.h"

namespace kvod::watch {
namespace {

constexpr std::size_t kMaxQueuedFrames = 250;

}  // namespace

Projector::Projector(const Title& title, std::size_t audio_track, Outlet& outlet, Signals signals)
    : playout_(title, {.audio_track = audio_track}),
      outlet_(outlet),
      signals_(std::move(signals)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void Projector::add(Job job) { enqueue({std::move(job)}); }

void Projector::show(const box::FrameRun& run) {
  enqueue({[run](playout::Playout& playout) { return playout.present(run); }, run.last});
}

void Projector::enqueue(Queued queued) {
  const std::scoped_lock lock(mutex_);
  if (queued.frame && queued.frame <= written_before_pause_) return;
  jobs_.push_back(std::move(queued));
  added_.notify_one();
}

void Projector::drop_frames() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(jobs_, [](const Queued& queued) { return queued.frame.has_value(); });
}

void Projector::forget_frames() {
  const std::scoped_lock lock(mutex_);
  in_flight_ = {};
  written_before_pause_.reset();
}

void Projector::go_on() {
  const std::scoped_lock lock(mutex_);
  written_before_pause_ = in_flight_.written();
}

std::optional<FrameIndex> Projector::seen(Time now) {
  const StreamPoint reader = outlet_.reader_is_at(now);
  const std::scoped_lock lock(mutex_);
  in_flight_.reader_is_at(reader);
  return in_flight_.seen();
}

std::optional<FrameIndex> Projector::stops_at(Time now) const {
  const std::scoped_lock lock(mutex_);
  return in_flight_.stops_at(now);
}

void Projector::stand_still(bool still) {
  const std::scoped_lock lock(mutex_);
  still_ = still;
  added_.notify_one();
}

bool Projector::is_behind() const {
  const std::scoped_lock lock(mutex_);
  return jobs_.size() > kMaxQueuedFrames;
}

void Projector::run(const std::stop_token& stop) {
  try {
    while (const Job job = take(stop)) {
      if (!outlet_.write(job(playout_))) break;
    }
    signals_.ended(nullptr);
  } catch (const std::exception&) {
    signals_.ended(std::current_exception());
  }
}

Projector::Job Projector::take(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto may_go_on = [&] {
    if (jobs_.empty()) signals_.caught_up();
    return !jobs_.empty() && !still_;
  };
  if (!added_.wait(lock, stop, may_go_on)) return nullptr;
  Queued next = std::move(jobs_.front());
  jobs_.pop_front();
  if (next.frame) {
    in_flight_.add(std::chrono::steady_clock::now(), *next.frame,
                   {outlet_.written(), playout_.clock()});
    signals_.moved_on();
  }
  return std::move(next.job);
}

}  // namespace kvod::watch
