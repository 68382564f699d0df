#include "lab/plan/meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace kvod::lab::plan {

using sharing::RiderId;

void Flow::add(Seconds from, Seconds until, double rate) {
  step(from, rate);
  step(until, -rate);
}

void Flow::add_at_once(Seconds at, double amount) {
  add(std::floor(at), std::floor(at) + 1, amount);
}

void Flow::step(Seconds at, double change) {
  const auto second = static_cast<std::size_t>(at);
  if (second + 1 >= steps_.size()) return;
  const double later = at - static_cast<Seconds>(second);
  steps_[second] += change * (1 - later);
  steps_[second + 1] += change * later;
}

std::vector<double> Flow::by_second() const {
  std::vector<double> rates(steps_.size());
  std::partial_sum(steps_.begin(), steps_.end(), rates.begin());
  return rates;
}

void Meter::open(Time now, StreamId id, TitleId title, Track track, Phase phase) {
  const Title& film = *directory_.find(title);
  const Timeline& timeline = film.timeline;
  const double rate =
      to_streams(film.rate) * (track == Track::kScan ? overhead_.scan_streams() / 2 : 1);
  streams_.insert_or_assign(id,
                            Stream{title, &timeline, rate, phase, due_until(timeline, phase, now)});
}

void Meter::ride(Time now, StreamId id, RiderId rider, const BlockSet& blocks) {
  Stream& stream = streams_.at(id);
  settle(stream, now);
  const BlockSet backlog = blocks & BlockRange{0, stream.settled_until};
  if (!backlog.empty()) {
    const double burst = to_stream_seconds(bytes_in(
        backlog.size() * stream.timeline->block_length(), directory_.find(stream.title)->rate));
    bursts.add_at_once(to_seconds(now), burst);
    interaction.add_at_once(to_seconds(now), burst);
    if (is_on_flash(stream.title, Track::kPlay)) from_flash.add_at_once(to_seconds(now), burst);
    repair.add_at_once(to_seconds(now), burst * overhead_.share(1));
  }

  auto* const ride = std::ranges::find(stream.rides, rider, &Ride::rider);
  if (ride == stream.rides.end()) {
    if (blocks.empty()) return;
    stream.rides.push_back({rider, blocks - backlog});
    rides_[rider].push_back(id);
  } else if (!blocks.empty()) {
    ride->unsent = blocks - backlog;
  } else {
    stream.rides.erase(ride);
    const auto mine = rides_.find(rider);
    mine->second.erase(std::ranges::find(mine->second, id));
    if (mine->second.empty()) rides_.erase(mine);
  }
}

void Meter::close(Time now, StreamId id) {
  while (!streams_.at(id).rides.empty()) ride(now, id, streams_.at(id).rides.back().rider, {});
  streams_.erase(id);
}

void Meter::drop(Time now, RiderId rider) {
  while (rides_.contains(rider)) ride(now, rides_.at(rider).back(), rider, {});
}

void Meter::add_scan(TitleId title, Seconds from, Seconds until) {
  const double streams = overhead_.scan_streams() * to_streams(directory_.find(title)->rate);
  paced.add(from, until, streams);
  interaction.add(from, until, streams);
  if (is_on_flash(title, Track::kScan)) from_flash.add(from, until, streams);
  repair.add(from, until, streams * overhead_.share(1));
}

std::size_t Meter::settle_all(Time now) {
  std::size_t sending = 0;
  for (auto& [id, stream] : streams_) {
    settle(stream, now);
    sending += std::ranges::any_of(stream.rides, [&stream = stream](const Ride& ride) {
      return ride.unsent.contains(stream.settled_until);
    });
  }
  return sending;
}

void Meter::stop_all(Time now) {
  settle_all(now);
  streams_.clear();
  rides_.clear();
}

void Meter::settle(Stream& stream, Time now) {
  const BlockIndex due = due_until(*stream.timeline, stream.phase, now);
  if (due <= stream.settled_until) return;
  stream.settled_until = due;
  absl::InlinedVector<std::pair<BlockIndex, int>, 8> edges;
  bool lasts = false;
  for (Ride& ride : stream.rides) {
    lasts = lasts || ride.unsent.hull().until == stream.timeline->blocks();
    for (const BlockRange run : ride.unsent& BlockRange{0, due}) {
      edges.emplace_back(run.from, 1);
      edges.emplace_back(run.until, -1);
    }
    ride.unsent.erase({0, due});
  }
  std::ranges::sort(edges);
  int riders = 0;
  for (std::size_t edge = 0; edge + 1 < edges.size(); ++edge) {
    riders += edges[edge].second;
    const BlockRange blocks{edges[edge].first, edges[edge + 1].first};
    if (riders > 0 && !blocks.empty()) {
      charge(stream, blocks, static_cast<std::size_t>(riders), lasts);
    }
  }
}

void Meter::charge(const Stream& stream, BlockRange blocks, std::size_t riders, bool lasts) {
  const Seconds from =
      std::max(0.0, stream.timeline->start_of(blocks.from) - stream.phase.offset());
  const Seconds until = from + blocks.size() * stream.timeline->block_length();
  paced.add(from, until, stream.rate);
  repair.add(from, until, stream.rate * overhead_.share(riders));
  if (is_on_flash(stream.title, Track::kPlay)) from_flash.add(from, until, stream.rate);
  if (!lasts) interaction.add(from, until, stream.rate);
  if (riders > 1) groups.add(from, until, 1);
}

}  // namespace kvod::lab::plan
