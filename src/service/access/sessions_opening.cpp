// Sessions: the opening of one, for a box that has none here.
#include "service/access/box_line.h"
#include "service/access/rights.h"
#include "service/access/sessions.h"

namespace kvod::access {
namespace {

using sharing::Standing;

// Of two sessions on one screen, one that only goes on gives way to a later opening.
bool gives_way(const wire::Want& want, const auth::Grant& grant, const Session* live) {
  return (want.has_current() || want.reconnects()) && live != nullptr && live->admitted() &&
         live->id != want.session() &&
         std::tie(live->grant.opened, live->grant.began) > std::tie(grant.opened, grant.began);
}

}  // namespace

// One that has been round them all is judged here, so a title that no node reaches is refused.
bool Sessions::should_try_peer(Time now, const wire::Want& newcomer) const {
  return !newcomer.sent_round() && !cut_off_ && standbys_.hub().nodes_size() > 1 &&
         (probation_.holds(now) || lacks_holders_(TitleId{newcomer.title()}));
}

void Sessions::begin(Time now, const auth::Caller& caller, const wire::Want& want,
                     const Title& title, AdmissionControl::Door door) {
  const ScreenId screen = caller.claim.screen_id();
  // While a peer is lost, any box may be one of its orphans.
  const bool flees = want.on_trial() && !want.homecoming() && want.has_current() &&
                     std::ranges::none_of(standbys_.hub().nodes(), [&](const auto& peer) {
                       return is_lost_(now, AccessId{peer.id()});
                     });
  const bool has_time = !governor_.is_short_of_time() && governor_.admits_newcomers();
  if (flees && !has_time && !admission_.flights().admits(now, screen)) {
    ++counters_["flights_put_off"];
    return turn_away(caller, want.session(), std::nullopt);
  }
  const auto shown = boxes_.signer().verify(want.ticket(), screen, title.edition_id());
  const auth::Grant claimed = grant_for(want, shown ? &*shown : nullptr, true, boxes_.date(now));
  const store::SessionName name{screen.first, claimed.session, claimed.began};
  const store::Date admitted = shown ? shown->began : store::Date{};
  if (const auto refusal = entitlement_.refusal_of(now, caller, title.id, name, node_, admitted)) {
    return turn_away(caller, want.session(), refusal);
  }
  // A box that got the key before the film was protected plays on.
  if (want.ticket().empty() || !want.has_current()) {
    auto refusal = check_key_holder(caller.claim, title);
    if (!refusal) refusal = admission_.check_missed_protection(caller.claim, title.id);
    if (refusal) return turn_away(caller, want.session(), refusal);
  }
  if (const auto refusal = check_line(want, title.rate, bitrate_kbps_)) {
    ++counters_["line_too_slow"];
    return turn_away(caller, want.session(), refusal);
  }
  // A box that comes back has no seat that the store could have taken from it.
  const Session* live = table_.find(screen);
  if (!want.ticket().empty() && gives_way(want, claimed, live)) {
    return turn_away(caller, want.session(), displaced());
  }
  const AdmissionControl::Decision decision =
      admission_.decide(now, caller, want, title, live, door, governor_.has_open_peers());
  if (std::holds_alternative<AdmissionControl::SendElsewhere>(decision)) {
    turn_away(caller, want.session(), std::nullopt);
  } else if (const auto* refusal = std::get_if<Refusal>(&decision)) {
    if (!want.homecoming()) {
      scorecard_.note_refusal(now, caller, want.session(), title.id, *refusal);
    }
    turn_away(caller, want.session(), *refusal);
  } else if (const auto* repeat = std::get_if<AdmissionControl::RepeatRefusal>(&decision)) {
    turn_away(caller, want.session(), repeat->refusal);
  } else if (const auto* accept = std::get_if<AdmissionControl::Accept>(&decision)) {
    if (accept->standing == Standing::kNewcomer && should_try_peer(now, want)) {
      return turn_away(caller, want.session(), std::nullopt);
    }
    Session& session = open(now, caller, want, title, *accept);
    if (flees) admission_.flights().count(now, screen, size());
    if (!shown) reporter_.note_new(now, session);
    // Its player may take no film, and the close of the session before must not end the viewing.
    if (accept->takes_up_stored_viewing) reporter_.store_grant(now, session);
    // One that has proof does not wait for this, but its close must find it on record.
    if (session.standing == Standing::kRebooted || session.stage == Stage::kTakingOver) {
      admission_.register_session(now, session);
    }
    tell_policy(now, session);
  }
}

Session& Sessions::open(Time now, const auth::Caller& caller, const wire::Want& want,
                        const Title& title, const AdmissionControl::Accept& accept) {
  const ScreenId screen = caller.claim.screen_id();
  transport::LossRecord losses = losses_of(want.line());
  transport::TokenBucket controls = Session::allowance();
  if (Session* replaced = table_.find(screen)) {
    controls = replaced->controls;
    if (replaced->caller.address.ip == caller.address.ip) losses = streams_.losses_of(*replaced);
    close(now, *replaced, Ending::kReplaced);
  }
  Session& session = table_.add(caller, want.session(), title.id);
  session.controls = controls;
  session.service_group = find_service_group(service_groups_, caller.address.ip);
  session.cadence = title.timeline.cadence();
  session.rate = title.rate;
  // A switch is never refused, so room is held for the best rendition that the line carries.
  for (const Variant& variant : title.variants) {
    if (check_line(want, variant.rate, bitrate_kbps_)) continue;
    session.headroom = std::max(session.headroom, variant.rate - title.rate);
  }
  session.is_live = title.timeline.extent.live_since.has_value();
  session.grant = accept.grant;
  session.signed_grant = boxes_.signer().sign(session.grant, screen);
  if (accept.rests_on_signature) session.check_grant_at = now;
  session.recalled = want.recalled();
  session.traits = traits_of(want, usual_memory_ / title.rate);
  session.report = reporter_.begin(caller.claim, title, session.grant);
  session.report.presence.node = node_;
  session.report.presence.arrived = boxes_.date(now);
  session.heard = session.heard_multicast = now;
  session.stage = accept.stage;
  session.standing = accept.standing;
  session.came_though_shunned =
      want.on_trial() && accept.standing == Standing::kAdmitted && shuns_(title.id);
  session.request = {want, true};
  session.standby = standbys_.deal();
  streams_.add(session, line_of(want, title.rate, bitrate_kbps_), losses);
  return session;
}

}  // namespace kvod::access
