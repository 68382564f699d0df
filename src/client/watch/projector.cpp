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
  jobs_.push_back(std::move(queued));
  added_.notify_one();
}

void Projector::drop_frames() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(jobs_, [](const Queued& queued) { return queued.frame.has_value(); });
  frame_.reset();
}

std::optional<FrameIndex> Projector::frame() const {
  const std::scoped_lock lock(mutex_);
  return frame_;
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
    frame_ = next.frame;
    signals_.moved_on();
  }
  return std::move(next.job);
}

}  // namespace kvod::watch
