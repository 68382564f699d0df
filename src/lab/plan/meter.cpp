#include "lab/plan/meter.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace kvod::lab::plan {

using sharing::RiderId;
using sharing::Span;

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

void Meter::pace(Seconds now, StreamId id, TitleId /*title*/, Seconds phase, bool is_interaction) {
  Stream& stream = streams_[id];
  settle(id, stream, now);
  stream.phase = phase;
  stream.interaction = is_interaction;
}

void Meter::ride(Seconds now, StreamId id, RiderId rider, Span span) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  Stream& stream = found->second;
  settle(id, stream, now);
  auto* const ride = std::ranges::find(stream.rides, rider, &Ride::rider);
  if (ride == stream.rides.end()) {
    stream.rides.push_back({rider, span});
    rides_[rider].push_back(id);
  } else {
    ride->unsent = {std::max(ride->unsent.from, span.from), span.until};
  }
  settle(id, stream, now);
}

void Meter::drop(Seconds now, RiderId rider) {
  const auto found = rides_.find(rider);
  if (found == rides_.end()) return;
  for (const StreamId id : decltype(found->second)(found->second)) ride(now, id, rider, {});
}

void Meter::add_scan(Seconds from, Seconds until) {
  const double streams = overhead_.scan_streams();
  paced.add(from, until, streams);
  interaction.add(from, until, streams);
  repair.add(from, until, streams * overhead_.share(1));
}

std::size_t Meter::settle_all(Seconds now) {
  std::size_t sending = 0;
  absl::erase_if(streams_, [&](auto& entry) {
    sending += std::size_t{settle(entry.first, entry.second, now)};
    return entry.second.rides.empty();
  });
  return sending;
}

void Meter::stop_all(Seconds now) {
  settle_all(now);
  streams_.clear();
  rides_.clear();
}

// Returns whether the stream has reached any rider's film.
bool Meter::settle(StreamId id, Stream& stream, Seconds now) {
  const Seconds reached = now + stream.phase;
  absl::InlinedVector<std::pair<Seconds, int>, 8> edges;
  bool sending = false;
  for (Ride& ride : stream.rides) {
    const Span sent{ride.unsent.from, std::min(ride.unsent.until, reached)};
    sending = sending || reached >= sent.from;
    if (sent.empty()) continue;
    edges.emplace_back(sent.from, 1);
    edges.emplace_back(sent.until, -1);
    ride.unsent.from = sent.until;
  }
  std::ranges::sort(edges);
  int riders = 0;
  for (std::size_t edge = 0; edge + 1 < edges.size(); ++edge) {
    riders += edges[edge].second;
    const Span film{edges[edge].first, edges[edge + 1].first};
    if (riders > 0 && !film.empty()) charge(stream, film, static_cast<std::size_t>(riders), now);
  }
  const auto over = std::ranges::remove_if(stream.rides, [&](const Ride& ride) {
    if (ride.unsent.empty()) forget(id, ride.rider);
    return ride.unsent.empty();
  });
  stream.rides.erase(over.begin(), over.end());
  stream.settled_at = now;
  return sending;
}

void Meter::charge(const Stream& stream, Span film, std::size_t riders, Seconds now) {
  // Film that was overdue went in a burst, and in whole blocks, which the rest is on average.
  const Seconds on_time = std::clamp(stream.settled_at + stream.phase, film.from, film.until);
  const double extra = overhead_.share(riders);
  if (on_time > film.from + 1e-3) {
    const Seconds block = blocks_.block_length();
    const Seconds burst = on_time - film.from + block / 2;
    const Seconds at = std::min(stream.settled_at, now);
    bursts.add_at_once(at, burst);
    interaction.add_at_once(at, burst);
    repair.add_at_once(at, burst * extra);
  }
  if (on_time >= film.until) return;
  const Seconds from = on_time - stream.phase;
  const Seconds until = film.until - stream.phase;
  paced.add(from, until, 1);
  repair.add(from, until, extra);
  if (stream.interaction) interaction.add(from, until, 1);
}

void Meter::forget(StreamId id, RiderId rider) {
  const auto found = rides_.find(rider);
  found->second.erase(std::ranges::find(found->second, id));
  if (found->second.empty()) rides_.erase(found);
}

}  // namespace kvod::lab::plan
