#pragma once

#include <map>

#include "protocol/auth/grant.h"
#include "service/access/boxes.h"
#include "service/store/session_store.h"

namespace kvod::access {

// A box's saves bring its grant to the store, but a box that has closed gives up within seconds.
// A viewing with no stored grant is taken for unplayed, and one with no stored end for open. So the
// node stores the grant of each session whose last report found the store away, and each extension.
class LateGrants {
 public:
  LateGrants(const Directory& directory, store::SessionStore& store)
      : directory_(directory), store_(store) {}

  void add(Time now, ScreenId screen, const auth::Grant& grant, store::SessionEnd end);
  void send(Time now, int most);

 private:
  struct Owed {
    ScreenId screen;
    auth::Grant grant;
    store::SessionEnd end{};
  };
  using Turn = std::pair<Time, std::uint64_t>;  // when it is due, and a number of its own

  const Directory& directory_;
  store::SessionStore& store_;
  std::map<Turn, Owed> owed_;
  std::uint64_t numbered_ = 0;
};

}  // namespace kvod::access
