#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "protocol/auth/grant.h"
#include "service/store/screens_grant.h"

namespace kvod::access {

// The grants that this node has given or saved, and has not seen end. A purge asks for them, since
// the store lacks one that has taken no film yet, or that is newer than a restored backup.
class OpenGrants {
 public:
  // One that has ended is forgotten.
  void note(store::Date now, ScreenId screen, const store::StoredGrant& grant);
  std::vector<store::ScreensGrant> of(TitleId edition) const;
  // So its viewing took film, though a store that was restored knows nothing of it.
  bool has_saved(ScreenId screen, const auth::Grant& grant) const;

 private:
  std::map<std::tuple<TitleId, ScreenId, std::uint64_t>, store::StoredGrant> by_viewing_;
  store::Date tidied_{};
};

}  // namespace kvod::access
