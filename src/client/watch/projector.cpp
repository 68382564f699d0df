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

void Projector::add(Job job) {
  const std::scoped_lock lock(mutex_);
  jobs_.push_back(std::move(job));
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
  if (jobs_.empty()) signals_.caught_up();
  if (!added_.wait(lock, stop, [&] { return !jobs_.empty(); })) return nullptr;
  Job job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace kvod::watch
