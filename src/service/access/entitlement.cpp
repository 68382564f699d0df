#include "service/access/entitlement.h"

#include "service/access/rights.h"

namespace kvod::access {
namespace {

// Long before its end, so that a box which is out of touch for a while still has time in hand.
constexpr std::chrono::hours kExtendGrantBefore{1};
constexpr std::chrono::seconds kCheckGrantEvery{4};  // while the store is silent

}  // namespace

std::optional<Refusal> Entitlement::refusal_of(Time now, const auth::Caller& caller, TitleId id,
                                               const store::SessionName& session,
                                               std::optional<AccessId> node,
                                               store::Date admitted) const {
  if (boxes_.is_withdrawn(caller)) {
    return Refusal{wire::KEY_WITHDRAWN, "the token's billing key has been withdrawn"};
  }
  const store::StopList& list = store_.stop_list();
  if (auto refusal = check_session(session, node, list)) return refusal;
  const Title* title = directory_.find(id);
  if (title == nullptr) return check_purged(directory_, id);
  // The node that admitted it may have heard of an unblock or a label that this one has not.
  if (list.is_stale_for(session.subscriber) &&
      admitted > list.known_at(session.subscriber, now, boxes_.date(now))) {
    return std::nullopt;
  }
  return check_rights(caller.claim, *title, directory_, list);
}

// Returns why the session must stop, once its grant has run out.
std::optional<Refusal> Entitlement::extend_grant(Time now, Session& session) {
  const store::Date date = boxes_.date(now);
  if (date < session.grant.ends - kExtendGrantBefore) return std::nullopt;
  const auth::Claim& claim = session.caller.claim;
  const Title* title = directory_.find(session.title);
  if (title == nullptr || admission_.check_newcomer(now, claim, *title)) {
    return date < session.grant.ends ? std::nullopt : std::optional(grant_expired());
  }
  session.grant.ends = date + auth::Grant::kLasts;
  session.signed_grant = boxes_.signer().sign(session.grant, claim.screen_id());
  return std::nullopt;
}

std::optional<Refusal> Entitlement::review(Time now, Session& session, AccessId node) {
  if (now >= session.check_grant_at) {
    session.check_grant_at = now + kCheckGrantEvery;
    admission_.check_grant(now, session);
  }
  const store::SessionName& name = session.report.name;
  const auto refusal = refusal_of(now, session.caller, session.title, name, node, name.began);
  return refusal ? refusal : extend_grant(now, session);
}

}  // namespace kvod::access
