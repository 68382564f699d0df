#include "service/store/sitting.h"

#include <tuple>

namespace kvod::store {

void Sitting::note(const Save& save, Date now) {
  // So that a save which is only repeated costs the store no write.
  constexpr std::chrono::seconds kHeardWithin{5};
  const auto order = std::tie(save.began, save.session) <=> std::tie(began, session);
  if (std::is_lt(order) && began <= now + kHeardWithin) return;
  if (std::is_neq(order)) *this = {.session = save.session, .began = save.began, .heard = now};
  closed |= save.closing;
  if (now > heard + kHeardWithin) heard = now;
}

}  // namespace kvod::store
