#include "lab/simulate/host.h"

#include <fmt/core.h>

#include <stdexcept>

namespace kvod::lab::simulate {
namespace {

constexpr int kMaxRingsAtOnce = 10'000;

}  // namespace

Time Clock::read(Time true_time) const {
  const auto gained = static_cast<double>(true_time.time_since_epoch().count()) * drift;
  return true_time + offset + Duration(static_cast<Duration::rep>(gained));
}

Time Clock::true_time_of(Time reading) const {
  if (reading <= read(Time{})) return Time{};
  if (reading > Time(Duration::max() / 2)) return kNever;
  const auto elapsed = static_cast<double>((reading - offset).time_since_epoch().count());
  Time true_time{Duration(static_cast<Duration::rep>(elapsed / (1 + drift)))};
  while (read(true_time) < reading) true_time += Duration(1);
  return true_time;
}

Host& Host::add_thread() {
  Host& thread = threads_.emplace_back(scheduler_, name_, clock_);
  if (cpu_) thread.limit_speed(cpu_->speed());
  return thread;
}

void Host::start(wire::Endpoint& endpoint) {
  endpoint_ = &endpoint;
  run([](Time /*now*/) {});
}

void Host::stop() {
  endpoint_ = nullptr;
  ++life_;
  backlog_.clear();
  if (cpu_) cpu_->drop_jobs();
}

void Host::pause() {
  ++pauses_;
  for (Host& thread : threads_) thread.pause();
}

void Host::wake() {
  for (Host& thread : threads_) thread.wake();
  if (--pauses_ > 0) return;
  for (Task& task : std::exchange(backlog_, {})) run(std::move(task));
  run([](Time /*now*/) {});
}

// An alarm that is already set for earlier is left to ring in vain, which costs less than moving
// it.
void Host::settle() {
  if (after_each_turn) after_each_turn();
  Time due = std::max(clock_.true_time_of(endpoint_->deadline()), scheduler_.now());
  if (cpu_) due = std::max(cpu_->has_jobs() ? scheduler_.now() : due, cpu_->free_at());
  if (due >= alarm_) return;
  alarm_ = due;
  scheduler_.at(due, [this] { ring(); });
}

void Host::queue(Lane lane, Task task) {
  if (endpoint_ == nullptr) return;
  cpu_->queue(lane, {scheduler_.now(), std::move(task)});
  if (running()) settle();
}

bool Host::do_next_job() {
  const std::optional<Cpu::Job> job = cpu_->next_job(scheduler_.now());
  if (cpu_->take_skipped()) endpoint_->overwhelmed(now());
  if (!job) return false;
  arrival_ = clock_.read(job->arrived);
  job->task(now());
  arrival_.reset();
  return true;
}

void Host::ring() {
  if (scheduler_.now() != alarm_) return;
  alarm_ = kNever;
  if (!running()) return;
  if (cpu_ && (scheduler_.now() < cpu_->free_at() || do_next_job())) return settle();
  rings_ = std::exchange(rung_, scheduler_.now()) == scheduler_.now() ? rings_ + 1 : 0;
  if (rings_ == kMaxRingsAtOnce) {
    throw std::logic_error(fmt::format("{} spins at {:.6f} s: its deadline does not move on",
                                       name_.to_string(), scheduler_.seconds()));
  }
  if (endpoint_->deadline() <= now()) endpoint_->advance(now());
  settle();
}

}  // namespace kvod::lab::simulate
