#include "service/store/member/leadership.h"

#include <algorithm>
#include <map>

namespace kvod::store {

// Of members whose machines lead as few groups, the one whose turn it is.
std::vector<std::size_t> deal_leaders(const std::vector<std::vector<Address>>& groups) {
  std::map<std::uint32_t, int> led_on;
  std::vector<std::size_t> leaders;
  for (const std::vector<Address>& members : groups) {
    const std::size_t in_turn = leaders.size() % members.size();
    std::size_t best = in_turn;
    for (std::size_t step = 1; step < members.size(); ++step) {
      const std::size_t other = (in_turn + step) % members.size();
      if (led_on[members[other].ip] < led_on[members[best].ip]) best = other;
    }
    ++led_on[members[best].ip];
    leaders.push_back(best);
  }
  return leaders;
}

bool HandOver::is_due(Time now, const std::vector<MemberHealth>& members) {
  const auto is_well = [](const MemberHealth& member) {
    return member.serves() && member.guard->out_of_reach.empty();
  };
  const std::uint64_t term = std::ranges::max(members, {}, &MemberHealth::term).term;
  if (std::exchange(term_, term) != term) calm_since_ = kNever;
  calm_since_ = std::ranges::all_of(members, is_well) ? std::min(calm_since_, now) : kNever;
  if (calm_since_ > now - kCalm) return false;
  calm_since_ = kNever;
  return true;
}

std::optional<std::uint64_t> find_successor(const StoreConfig& config, std::size_t self,
                                            HandOver& hand_over) {
  if (config.count_groups() == 1) return std::nullopt;
  std::vector<std::vector<Address>> groups;
  for (const StoreConfig& group : config.groups()) groups.push_back(group.current().members);
  const std::size_t successor = deal_leaders(groups)[config.group];
  if (successor == self) return std::nullopt;
  const std::vector<MemberHealth> members = probe_members(config.current());
  if (!hand_over.is_due(std::chrono::steady_clock::now(), members)) return std::nullopt;
  return members[successor].id;
}

}  // namespace kvod::store
