#pragma once

#include <map>

#include "lab/check/evidence.h"
#include "lab/history/outage.h"

namespace kvod::lab {

// What a hub can still do while its link to the servers is cut or narrowed. Such a fault excuses
// only the viewers whom it leaves no way to their films.
class HubLinks {
 public:
  HubLinks(const Evidence& evidence, const history::Facts& facts,
           std::span<const history::Outage> outages)
      : evidence_(evidence), facts_(facts), outages_(outages) {}

  // Whether the outage is of such a link, and its node's drive had the title and was well till `t`.
  bool spares(const history::Outage& outage, const Suspicion& suspicion, Seconds t) const;
  // Whether, through all of the suspicion, there were such outages, and no others but of the store.
  bool is_spared_by_all(const Suspicion& suspicion) const;
  // A second of the suspicion in which its hub's narrowed link had room for many more pictures.
  std::optional<int> find_idle_room(const Suspicion& suspicion) const;

 private:
  // Zero unless every node of the hub has long been narrowed, and nothing else is wrong.
  double sure_to_fit(int hub, int second) const;
  double undisturbed(int hub, int second) const;

  const Evidence& evidence_;
  const history::Facts& facts_;
  std::span<const history::Outage> outages_;
  mutable std::map<std::pair<int, int>, double> undisturbed_;
};

}  // namespace kvod::lab
