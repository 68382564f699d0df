#pragma once

#include <optional>

#include "base/core/time.h"
#include "service/store/stored_grant.h"

namespace kvod::upkeep {

// Which grants for a title may be in force though the store lacks them: those that have yet to take
// film, and those that are older than a store that was made anew. See
// journal/a-purge-asks-the-nodes-for-their-grants.md.
struct UnstoredGrants {
  store::Date now;
  store::Date store_made;  // 1970, unless it was restored
  store::Date listed;      // no grant is older than this, or newer than the next
  store::Date retired;

  // For a grant that a server has witnessed. A server does not know whether it took film.
  bool may_include(const store::StoredGrant& grant) const;
  // Empty if a witness that has run for so long has seen them all. Otherwise, when the last that it
  // may have missed runs out.
  std::optional<store::Date> in_doubt_until(Duration memory) const;
};

}  // namespace kvod::upkeep
