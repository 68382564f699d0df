#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "base/core/error.h"
#include "lab/audience/script.h"
#include "lab/scenario/replay.h"

namespace kvod::lab {
namespace {

constexpr std::uint64_t kEventSalt = 0xE7E27;  // keeps these draws apart from all others

std::vector<double> running_weights(const AudienceSpec& spec, const Replay* replay) {
  std::vector<double> sums;
  double sum = 0;
  for (int rank = spec.first_rank; rank <= spec.last_rank; ++rank) {
    sums.push_back(sum += replay != nullptr ? replay->films[rank - 1].watched + 1
                                            : std::pow(rank, -spec.zipf));
  }
  return sums;
}

}  // namespace

Audience::Audience(Scenario scenario, std::vector<Title> catalog)
    : scenario_(std::move(scenario)), catalog_(std::move(catalog)), first_seats_{0} {
  for (const AudienceSpec& spec : scenario_.audiences) {
    ensure(std::cmp_less_equal(spec.last_rank, catalog_.size()), "every rank has a title");
    first_seats_.push_back(first_seats_.back() + spec.viewers);
    popularity_.push_back(running_weights(spec, scenario_.replay.get()));
  }
  deal_cues();
}

int Audience::home_of(SeatIndex seat) const {
  if (scenario_.replay) return scenario_.replay->seats[seat].home;
  const std::size_t group = group_of(seat);
  const std::vector<int>& nodes = scenario_.audiences[group].nodes;
  return nodes[(seat - first_seats_[group]) % nodes.size()];
}

double Audience::share(std::size_t group, std::uint32_t title) const {
  const std::vector<double>& sums = popularity_[group];
  const auto place = static_cast<int>(title) + 1 - scenario_.audiences[group].first_rank;
  if (place < 0 || place >= std::ssize(sums)) return 0;
  return (sums[place] - (place > 0 ? sums[place - 1] : 0)) / sums.back();
}

std::size_t Audience::group_of(SeatIndex seat) const {
  return std::ranges::upper_bound(first_seats_, seat) - first_seats_.begin() - 1;
}

std::uint32_t Audience::draw_title(std::size_t group, Random& random) const {
  const std::vector<double>& sums = popularity_[group];
  const auto drawn = std::ranges::lower_bound(sums, random.unit() * sums.back());
  return scenario_.audiences[group].first_rank - 1 + (drawn - sums.begin());
}

std::span<const Audience::Cue> Audience::cues_of(SeatIndex seat) const {
  return std::ranges::equal_range(cues_, seat, {}, &Cue::seat);
}

void Audience::deal_cues() {
  for (std::size_t index = 0; index < scenario_.events.size(); ++index) {
    const EventSpec& event = scenario_.events[index];
    Random random(scenario_.seed ^ mix(kEventSalt), index);
    std::vector<SeatIndex> left(scenario_.audiences[event.audience].viewers);
    std::iota(left.begin(), left.end(), first_seats_[event.audience]);
    for (int dealt = 0; dealt < event.viewers; ++dealt) {
      std::swap(left[random.below(left.size())], left.back());
      cues_.push_back({left.back(), event.at + random.between(0, event.over), index});
      left.pop_back();
    }
  }
  std::ranges::sort(cues_, {},
                    [](const Cue& cue) { return std::tie(cue.seat, cue.at, cue.event); });
}

}  // namespace kvod::lab
