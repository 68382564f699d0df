#include "lab/simulate/cpu.h"

#include <algorithm>

namespace kvod::lab::simulate {
namespace {

// Each is paid both to send and to receive, and includes the policy that goes with it.
// journal/a-simulator-with-processors.md has the measurements.
constexpr Seconds kMessageCost = 15e-6;
constexpr Seconds kTrainCost = 2.5e-6;
constexpr Seconds kBlockCostAtServer = 45e-6;
constexpr Seconds kBlockCostAtAccess = 13e-6;

// These are a daemon's, at full speed. A slower processor stands for a larger audience, so its
// turns and sockets hold fewer jobs in proportion, and take as long to work through.
constexpr double kJobsInATurn = 256;
constexpr double kJobsInASocket = 10'000;
constexpr Duration kLongestBehind = std::chrono::milliseconds(100);

std::size_t scaled(double jobs, double speed) {
  return static_cast<std::size_t>(std::clamp(jobs * speed, 1.0, jobs));
}

}  // namespace

void Cpu::charge_message(Time now) { charge(now, kMessageCost); }

void Cpu::charge_packets(Time now, const wire::Block& block, std::size_t packets) {
  const double share = static_cast<double>(packets) / static_cast<double>(block.shape().packets());
  const Seconds whole = role_ == Role::kServer ? kBlockCostAtServer : kBlockCostAtAccess;
  charge(now, kTrainCost + share * whole);
}

void Cpu::charge(Time now, Seconds cost) {
  const double share = shares_left.empty() ? 1 : *shares_left.begin();
  const Duration takes = to_duration(cost / (speed_ * share));
  free_at_ = std::max(free_at_, now) + takes;
  charged_ += takes;
}

void Cpu::queue(Lane lane, Job job) {
  std::deque<Job>& jobs = lanes_.at(raw(lane));
  if (jobs.empty()) filled_at_.at(raw(lane)) = job.arrived;
  if (lane == Lane::kCompletions || jobs.size() < scaled(kJobsInASocket, speed_)) {
    jobs.push_back(std::move(job));
  }
}

bool Cpu::has_jobs() const {
  return std::ranges::any_of(lanes_, [](const auto& jobs) { return !jobs.empty(); });
}

std::optional<Cpu::Job> Cpu::next_job(Time now) {
  for (; serving_ != Lane::kTimers; serving_ = static_cast<Lane>(raw(serving_) + 1), served_ = 0) {
    std::deque<Job>& jobs = lanes_.at(raw(serving_));
    const bool has_turn = serving_ == Lane::kCompletions || served_ < scaled(kJobsInATurn, speed_);
    if (has_turn && !jobs.empty()) {
      ++served_;
      Job job = std::move(jobs.front());
      jobs.pop_front();
      return job;
    }
    if (serving_ == Lane::kBoxes) review_boxes_backlog(now);
  }
  serving_ = Lane::kCompletions;
  return std::nullopt;
}

// A daemon that cannot empty its boxes' socket keeps only the newest messages.
void Cpu::review_boxes_backlog(Time now) {
  std::deque<Job>& jobs = lanes_.at(raw(Lane::kBoxes));
  boxes_left_since_ = jobs.empty() ? kNever : std::min(boxes_left_since_, now);
  if (boxes_left_since_ > now - kLongestBehind) return;
  while (jobs.size() > scaled(kJobsInATurn, speed_)) jobs.pop_front();
  boxes_left_since_ = kNever;
  skipped_ = true;
}

}  // namespace kvod::lab::simulate
