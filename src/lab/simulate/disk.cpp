#include "lab/simulate/disk.h"

namespace kvod::lab::simulate {
namespace {

constexpr Seconds kFastestRead = 0.0002;
constexpr Seconds kMeanQueue = 0.001;
// Generated films need no copying, so even the only server gets its films back.
constexpr Duration kRefill = std::chrono::seconds(3);

}  // namespace

void ReadTimer::after_a_read(std::function<void()> task) {
  const Seconds usual = kFastestRead + random_.exponential(kMeanQueue);
  busy_until_ = std::max(busy_until_, scheduler_.now()) + to_duration(transfer);
  const Duration queued = busy_until_ - scheduler_.now();
  scheduler_.after(queued + to_duration(slow_reads.empty() ? usual : *slow_reads.rbegin()),
                   std::move(task));
}

void ReadTimer::in_turn(std::function<void()> task) {
  scheduler_.after(to_duration(kMeanQueue), std::move(task));
}

Disk::Disk(ServerId server, const Directory& directory, const media::GeneratedCatalog& films,
           Scheduler& scheduler, Host& host, ReadTimer& timer)
    : films_(films), scheduler_(scheduler), host_(host), timer_(timer) {
  for (const auto& [id, title] : directory.titles()) {
    if (std::ranges::count(directory.holders(id), server) > 0) whole_at_[id] = Time{};
  }
}

void Disk::wipe() {
  Time when = scheduler_.now();
  for (auto& [title, whole_at] : whole_at_) whole_at = when += kRefill / std::ssize(whole_at_);
}

bool Disk::holds(TitleId title) const {
  const auto film = whole_at_.find(title);
  return film != whole_at_.end() && film->second <= scheduler_.now();
}

bool Disk::awaits(const wire::BlockName& name) const {
  return name.index >=
         films_.find(name.title)->timeline.blocks_stored(to_date(scheduler_.seconds()));
}

void Disk::read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) {
  timer_.after_a_read([this, name, answer = host_.completion(std::move(done))] {
    answer(holds(name.title) ? films_.make_block(name) : nullptr);
  });
}

}  // namespace kvod::lab::simulate
