#include "operate/upkeep/unstored_grants.h"

#include "protocol/auth/grant.h"
#include "service/store/screens_grant.h"

namespace kvod::upkeep {

bool UnstoredGrants::may_include(const store::StoredGrant& grant) const {
  // A session that goes on after the retirement has the term of an earlier one.
  const store::Date given = std::min(grant.session_began, grant.ends - auth::Grant::kLasts);
  return given < store_made || now < grant.session_began + store::kTimeToBegin;
}

std::optional<store::Date> UnstoredGrants::in_doubt_until(Duration memory) const {
  const store::Date last_missed =
      std::min(retired, now - std::chrono::floor<store::Date::duration>(memory));
  if (last_missed <= listed) return std::nullopt;
  store::Date until = last_missed + store::kTimeToBegin;
  if (listed < store_made) {
    until = std::max(until, std::min(last_missed, store_made) + auth::Grant::kLasts);
  }
  return now < until ? std::optional(until) : std::nullopt;
}

}  // namespace kvod::upkeep
