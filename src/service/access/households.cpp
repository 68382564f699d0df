#include "service/access/households.h"

namespace kvod::access {

std::vector<Summons> list_summoned(const store::StopList& list, const SessionTable& sessions,
                                   AccessId node, store::Date date) {
  std::vector<Summons> summoned;
  for (const auto& [subscriber, household] : list.households) {
    const bool is_calling = household.roll_call > date - store::Household::kRollCallLasts;
    for (const store::Household::Seat& seat : household.seats) {
      if (!seat.is_stopped() && !is_calling) continue;
      Session* session = sessions.find(ScreenId(subscriber, seat.screen));
      if (session == nullptr || !seat.is_of(session->report.name, node)) continue;
      const std::optional<store::Play>& play = session->meter.play();
      summoned.push_back({session, is_calling && (!play || play->until < household.roll_call)});
    }
  }
  return summoned;
}

}  // namespace kvod::access
