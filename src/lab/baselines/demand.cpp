#include "lab/baselines/demand.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "lab/audience/live.h"

namespace kvod::lab {
namespace {

// Takes one seat through the whole run.
class Walk {
 public:
  Walk(const Audience& audience, SeatIndex seat, Demand& demand)
      : audience_(audience), seat_(audience, seat), demand_(demand) {}

  void run() {
    const Seconds end = audience_.scenario().duration;
    while (true) {
      const std::optional<Seconds> to_live = time_to_live_edge(timeline(), position_, speed_, now_);
      const Seconds edge = to_live ? now_ + *to_live : reaches_edge_at();
      move_to(std::min({seat_.due(), edge, end}));
      if (now_ >= end) return;
      if (now_ < edge) {
        act();
      } else if (speed_ < 0 || to_live) {
        speed_ = 1;
      } else {
        speed_ = 0;
        seat_.ended(now_);
      }
    }
  }

 private:
  const Timeline& timeline() const { return audience_.catalog()[seat_.visit().title].timeline; }
  Seconds length() const { return timeline().length(); }

  Seconds reaches_edge_at() const {
    if (speed_ == 0) return Seat::kNotDue;
    return now_ + ((speed_ > 0 ? length() : 0) - position_) / speed_;
  }

  void move_to(Seconds t) {
    const Visit& visit = seat_.visit();
    if (speed_ != 0 && t > now_) {
      (speed_ == 1 ? demand_.plays : demand_.scans)
          .push_back({now_, t, position_ - now_, visit.title,
                      static_cast<std::uint32_t>(visit.home),
                      static_cast<std::uint32_t>(seat_.group()),
                      static_cast<float>(to_streams(audience_.catalog()[visit.title].rate))});
    }
    position_ = std::clamp(position_ + speed_ * (t - now_), 0.0, length());
    now_ = t;
  }

  void act() {
    const Action action = seat_.take(now_);
    using enum Action::Kind;
    if (action.kind == kOpen || action.kind == kJump) position_ = action.seconds;
    if (action.kind == kSkip) position_ = std::clamp(position_ + action.seconds, 0.0, length());
    position_ = std::min(position_, timeline().live_edge(to_date(now_)));
    if (action.kind == kOpen || action.kind == kReboot) seat_.admitted(now_);
    speed_ = action.kind == kPause || action.kind == kQuit ? 0 : 1;
    if (action.kind == kScan) speed_ = action.speed;
  }

  const Audience& audience_;
  Seat seat_;
  Demand& demand_;
  Seconds now_ = 0;
  Seconds position_ = 0;
  int speed_ = 0;
};

// A bookmark, or a play when playing already, breaks nothing.
void join_unbroken(std::vector<Play>& plays, std::size_t first) {
  std::size_t kept = first;
  for (std::size_t index = first + 1; index < plays.size(); ++index) {
    const Play& play = plays[index];
    Play& last = plays[kept];
    if (play.from == last.until && play.title == last.title &&
        std::abs(play.phase - last.phase) < 1e-6) {
      last.until = play.until;
    } else {
      if (play.title == last.title) last.stays = play.from - last.until;
      plays[++kept] = play;
    }
  }
  plays.resize(std::min(plays.size(), kept + 1));
}

std::uint64_t seed_of_the_past(const Scenario& scenario) {
  constexpr std::uint64_t kPastSalt = 0x9A57;  // keeps these draws apart from all others
  return scenario.seed ^ mix(kPastSalt);
}

}  // namespace

std::vector<Play> Demand::playing_at(Seconds t) const {
  std::vector<Play> playing;
  std::ranges::copy_if(plays, std::back_inserter(playing),
                       [&](const Play& play) { return play.from <= t && t < play.until; });
  std::ranges::sort(playing, {},
                    [](const Play& play) { return std::pair(play.title, -play.phase); });
  return playing;
}

Demand demand_of(const Audience& audience) {
  Demand demand;
  for (SeatIndex seat = 0; seat < audience.seats(); ++seat) {
    const std::size_t first = demand.plays.size();
    Walk(audience, seat, demand).run();
    join_unbroken(demand.plays, first);
  }
  std::ranges::sort(demand.plays, {},
                    [](const Play& play) { return std::pair(play.node, play.from); });
  return demand;
}

std::vector<bool> new_titles_of(const Audience& audience) {
  const std::size_t titles = audience.catalog().size();
  std::vector<bool> is_new(titles);
  Random random(seed_of_the_past(audience.scenario()));
  for (auto left = std::lround(audience.scenario().past->new_titles * titles); left > 0;) {
    const std::size_t title = random.below(titles);
    if (!is_new[title]) --left;
    is_new[title] = true;
  }
  return is_new;
}

Demand earlier_demand(const Audience& audience, int ago) {
  const std::vector<bool> is_new = new_titles_of(audience);
  Scenario then = audience.scenario();
  then.seed = Random(seed_of_the_past(then), ago).next();
  Demand demand = demand_of(Audience(then, audience.catalog()));
  const auto did_not_happen = [&](const Play& play) {
    const AudienceSpec& spec = then.audiences[play.audience];
    return is_new[play.title] || spec.first_rank == spec.last_rank;
  };
  std::erase_if(demand.plays, did_not_happen);
  std::erase_if(demand.scans, did_not_happen);
  return demand;
}

}  // namespace kvod::lab
