#include "service/sharing/server/planner.h"

#include "service/sharing/server/grouping.h"

namespace kvod::sharing {
namespace {

using namespace std::chrono_literals;

// A large audience changes all the time, and each change matters little.
constexpr Duration kPlanAfterPerViewer = 500us;
constexpr Duration kPlanAfter = 50ms;
constexpr Duration kPlanEvery = 60s;  // since prices drift

}  // namespace

void Planner::note(Time now, AccessId node, const Position& position) {
  Entry& title = titles_[position.title];
  title.audience.note(node, position);
  if (title.audience.empty()) {
    titles_.erase(position.title);
  } else if (position.to_planner) {
    const auto viewers = static_cast<std::int64_t>(title.audience.size());
    plan_by(position.title, title, now + kPlanAfter + viewers * kPlanAfterPerViewer);
  }
}

void Planner::forget(Time now, AccessId node) {
  worth_.erase(node);
  std::vector<TitleId> ids;
  for (const auto& [id, title] : titles_) {
    if (title.audience.has(node)) ids.push_back(id);
  }
  std::ranges::sort(ids);  // hash order would not replay
  for (const TitleId id : ids) {
    Entry& title = titles_.at(id);
    title.audience.forget(node);
    if (title.audience.empty()) {
      titles_.erase(id);
    } else {
      plan_by(id, title, now + 1s);
    }
  }
}

Audience* Planner::audience_of(TitleId title) {
  const auto found = titles_.find(title);
  return found == titles_.end() ? nullptr : &found->second.audience;
}

std::size_t Planner::viewers() const {
  std::size_t viewers = 0;
  for (const auto& [id, title] : titles_) viewers += title.audience.size();
  return viewers;
}

void Planner::plan_by(TitleId id, Entry& title, Time at) {
  if (at >= title.plan_at) return;
  title.plan_at = at;
  agenda_.add(at, id);
}

void Planner::advance(Time now) {
  while (agenda_.next() <= now) {
    const Time at = agenda_.next();
    const TitleId id = agenda_.take();
    const auto found = titles_.find(id);
    if (found == titles_.end() || found->second.plan_at != at) continue;
    found->second.plan_at = kNever;
    if (plan(found->second.audience)) plan_by(id, found->second, now + kPlanEvery);
  }
}

// Returns whether there was anybody to advise.
bool Planner::plan(Audience& audience) {
  struct Seat {
    Candidate candidate;
    AccessId node;
    Audience::Member* member;
  };
  std::vector<Seat> seats;
  std::vector<Seconds> worth;
  for (auto& [node, members] : audience.nodes()) {
    const auto price = worth_.find(node);
    if (price == worth_.end()) continue;
    for (auto& [key, member] : members) {
      const Position& viewer = member.position;
      if (!viewer.playing || !viewer.to_planner) continue;
      seats.push_back(
          {{viewer.need, viewer.room, worth.size(), member.advised == true}, node, &member});
    }
    worth.push_back(std::max(price->second, 0.1));
  }
  std::ranges::stable_sort(seats, std::greater{},
                           [](const Seat& seat) { return seat.candidate.need; });
  std::vector<Candidate> candidates(seats.size());
  std::ranges::transform(seats, candidates.begin(), &Seat::candidate);

  const std::vector<bool> leads = choose_leaders(candidates, worth);
  for (std::size_t at = 0; at < seats.size(); ++at) {
    Audience::Member& member = *seats[at].member;
    if (std::exchange(member.advised, leads[at]) != leads[at]) {
      effects_.send(seats[at].node, Advice{member.position.viewer, leads[at]});
    }
  }
  return !seats.empty();
}

}  // namespace kvod::sharing
