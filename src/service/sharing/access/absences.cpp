#include "service/sharing/access/absences.h"

namespace kvod::sharing {

void Absences::begin(ScreenId screen, const Absence& absence) {
  end(screen);
  by_screen_[screen] = absence;
  by_end_.emplace(absence.until, screen);
  count(absence, 1);
}

bool Absences::end(ScreenId screen) {
  const auto absence = by_screen_.extract(screen);
  if (!absence) return false;
  by_end_.erase({absence.mapped().until, screen});
  count(absence.mapped(), -1);
  return true;
}

bool Absences::end_those_due(Time now) {
  const std::size_t before = screens();
  while (!by_end_.empty() && now >= by_end_.begin()->first) end(by_end_.begin()->second);
  return screens() < before;
}

Absence Absences::of(ScreenId screen) const {
  const auto found = by_screen_.find(screen);
  return found == by_screen_.end() ? Absence{} : found->second;
}

Rate Absences::in_group(ServiceGroupId group) const {
  const auto found = in_groups_.find(group);
  return found == in_groups_.end() ? Rate{} : found->second.value();
}

void Absences::count(const Absence& absence, int sign) {
  table_.count_own(absence.group, [&](TurnoutCount& own) { own.count_absent(absence.rate, sign); });
  in_hub_.count(absence.in_hub, sign);
  if (absence.group) in_groups_[*absence.group].count(absence.in_group, sign);
  capacity::Total& of_title = on_servers_[absence.title];
  of_title.count(absence.on_servers, sign);
  if (of_title.value() == Rate{}) on_servers_.erase(absence.title);
}

}  // namespace kvod::sharing
