#pragma once

#include <optional>
#include <variant>

#include "protocol/auth/grant.h"
#include "service/access/session.h"
#include "service/store/screens_grant.h"
#include "service/store/session_store.h"

// Which grant a session that is new to a node goes on under. These functions ask nobody.
namespace kvod::access {

using store::kTimeToBegin;

// All that a node has learned about the grant of a screen that wants a title.
struct GrantEvidence {
  std::optional<auth::Grant> verified;       // what the Want shows, if its signature holds
  std::optional<store::StoredGrant> stored;  // from the store, or from one of the title's servers
  bool token_admits = false;                 // a newcomer
};

struct NoGrant {};
// A Refusal says how the grant that the box holds has ended.
using GrantFinding = std::variant<NoGrant, auth::Grant, Refusal>;

// Whether the box wants a refusal if its grant has ended, and not a new viewing of the same title.
bool insists_on_its_grant(const wire::Want& want);

GrantFinding find_grant(const wire::Want& want, SubscriberId subscriber,
                        const GrantEvidence& evidence, const store::StopList& stop_list,
                        store::Date date);

// What a session that is admitted holds. `held` is the grant that was found, if any. A session that
// is not merely moving gets a fresh term if `renews`, which must be so if it holds none.
auth::Grant grant_for(const wire::Want& want, const auth::Grant* held, bool renews,
                      store::Date date);

bool is_in_force(const store::StoredGrant& grant, SubscriberId subscriber,
                 const store::StopList& stop_list, store::Date date);

// Why the session that holds `shown` must stop, if its screen's grant is now `latest`.
std::optional<Refusal> end_of(const auth::Grant& shown, const store::StoredGrant& latest);

// A viewing that plays brings its grant to the store within seconds. One that never did must not
// outlast its token, or a screen could gather a grant for every film by reading the manifests. A
// store that was made since cannot say that it never did.
bool has_lapsed_unplayed(const auth::Grant& shown, const std::optional<store::StoredGrant>& stored,
                         store::Date store_made, store::Date date);
Refusal grant_expired();
store::StoredGrant to_stored(const auth::Grant& grant, store::SessionEnd end = {});
// Brings the store the grant alone.
store::Save save_of(ScreenId screen, const Title& title, const auth::Grant& grant, store::Date date,
                    store::SessionEnd end = {});
store::SessionEnd end_for(wire::RefusalCode stopped_by);
store::SessionEnd end_for(const wire::Ending& ending);
store::SessionEnd end_of_grant(const wire::Save& save);

}  // namespace kvod::access
