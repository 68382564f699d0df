#include "service/access/grants.h"

#include <fmt/core.h>

#include "base/core/error.h"
#include "service/access/rights.h"

namespace kvod::access {
namespace {

using store::SessionEnd;

// Bytes that cannot be read were given to this very session, if to any.
std::optional<std::uint64_t> viewing_named_by(const wire::Want& want) {
  if (want.ticket().empty()) return std::nullopt;
  const std::optional<auth::Grant> shown = auth::Grant::read(want.ticket());
  return shown ? shown->viewing : want.session();
}

// The box was told this date by a node. One outside these bounds is no node's.
store::Date began_of(const wire::Tally& tally, store::Date date) {
  const store::Date told{std::chrono::milliseconds(tally.began_ms())};
  return told > date - std::chrono::days(30) && told < date + std::chrono::days(1) ? told : date;
}

Refusal ended_by(SessionEnd end) {
  if (end == SessionEnd::kDisplaced) return displaced();
  return {wire::GRANT_ENDED, "this viewing has ended; open the title again"};
}

// The store knows of closes and of later viewings, unless the box's copy is newer than its own.
GrantFinding weigh(const wire::Want& want, const GrantEvidence& evidence) {
  const auto& [verified, stored, token_admits] = evidence;
  const auto is_news_to_the_store = [&](const auth::Grant& shown) {
    return !stored || (stored->session_began < shown.began &&
                       !stored->is_goodbye_to(shown.viewing, shown.opened));
  };
  if (verified && is_news_to_the_store(*verified)) return *verified;
  if (!stored) return NoGrant{};
  const TitleId title{want.title()};
  if (stored->viewing == viewing_named_by(want)) {
    if (!stored->is_open()) return ended_by(stored->end);
    const store::Date ends = verified ? std::max(stored->ends, verified->ends) : stored->ends;
    return auth::Grant{title, stored->viewing, stored->opened, ends};
  }
  // A grant needs no signature to count against the box that shows it. But a viewer who chooses the
  // film may have gone on in it at another gateway, which took the grant over under a new number.
  const bool has_gone_on_in_it =
      !want.reconnects() && verified && stored->is_open() && stored->edition == verified->title;
  if (!want.ticket().empty() && insists_on_its_grant(want) && !has_gone_on_in_it) {
    return displaced();
  }
  // A box that has rebooted holds nothing, and gets what is left of its screen's grant.
  if (!stored->is_open() || !token_admits) return NoGrant{};
  return auth::Grant{title, want.session(), stored->opened, stored->ends};
}

// A grant from far in the future is from before the members' clocks were put back.
std::optional<Refusal> check_term(store::Date ends, SubscriberId subscriber,
                                  const store::StopList& stop_list, store::Date date) {
  const store::Date issued = ends - auth::Grant::kLasts;
  if (std::chrono::abs(date - issued) >= auth::Grant::kLasts) return grant_expired();
  if (stop_list.has_revoked(subscriber, issued)) return ended_by(SessionEnd::kBlocked);
  return std::nullopt;
}

}  // namespace

bool insists_on_its_grant(const wire::Want& want) {
  return want.reconnects() || want.only_if_open();
}

GrantFinding find_grant(const wire::Want& want, SubscriberId subscriber,
                        const GrantEvidence& evidence, const store::StopList& stop_list,
                        store::Date date) {
  GrantFinding finding = weigh(want, evidence);
  const auto* grant = std::get_if<auth::Grant>(&finding);
  const auto ended = grant ? check_term(grant->ends, subscriber, stop_list, date) : std::nullopt;
  if (!ended) return finding;
  return want.ticket().empty() ? GrantFinding() : *ended;
}

auth::Grant grant_for(const wire::Want& want, const auth::Grant* held, bool renews,
                      store::Date date) {
  ensure(held != nullptr || renews, "a newcomer's grant has a fresh term");
  if (held != nullptr && held->was_given_to(want.session())) return *held;
  // A record is found by `opened`, so that is `began` unless no node's clock can have given it.
  constexpr std::chrono::seconds kClocksDiffer{1};
  const store::Date began = began_of(want.tally(), date);
  auth::Grant grant{.title = TitleId{want.title()},
                    .viewing = want.session(),
                    .opened = began <= date + kClocksDiffer ? began : date,
                    .ends = date + auth::Grant::kLasts,
                    .session = want.session(),
                    .began = began};
  if (held == nullptr) return grant;
  grant.viewing = held->viewing;
  // Only the viewer's own act makes a viewing the household's newest.
  if (want.reconnects() || want.has_current()) grant.opened = held->opened;
  if (!renews) grant.ends = held->ends;
  return grant;
}

bool is_in_force(const store::StoredGrant& grant, SubscriberId subscriber,
                 const store::StopList& stop_list, store::Date date) {
  return grant.is_open() && !check_term(grant.ends, subscriber, stop_list, date);
}

std::optional<Refusal> end_of(const auth::Grant& shown, const store::StoredGrant& latest) {
  if (latest.session_began > shown.began) return displaced();
  if (latest.session_began == shown.began && !latest.is_open()) return ended_by(latest.end);
  return std::nullopt;
}

bool has_lapsed_unplayed(const auth::Grant& shown, const std::optional<store::StoredGrant>& stored,
                         store::Date store_made, store::Date date) {
  // A player that restarts takes over what is left of its screen's grant, under another number.
  if (stored && stored->is_open() && stored->ends == shown.ends) return false;
  const bool is_unknown =
      !stored || (stored->viewing != shown.viewing && stored->session_began < shown.began);
  // Each return is a new session, but only one that a newcomer could have opened has a new term.
  const store::Date since = std::min(shown.began, shown.ends - auth::Grant::kLasts);
  return is_unknown && shown.began != store::Date{} && since >= store_made &&
         date > since + kTimeToBegin;
}

Refusal grant_expired() {
  return {wire::GRANT_ENDED,
          fmt::format("this viewing's {} hours are over", auth::Grant::kLasts.count())};
}

store::StoredGrant to_stored(const auth::Grant& grant, SessionEnd end) {
  return {.viewing = grant.viewing,
          .opened = grant.opened,
          .ends = grant.ends,
          .session_began = grant.began,
          .end = end,
          .edition = grant.title};
}

store::Save save_of(ScreenId screen, const Title& title, const auth::Grant& grant, store::Date date,
                    SessionEnd end) {
  return {.viewing = {screen.first, title.viewings_id()},
          .session = grant.session,
          .began = grant.began,
          .kind = store::Save::Kind::kNoPlace,
          .date = date,
          .screen = screen.second,
          .grant = to_stored(grant, end)};
}

SessionEnd end_for(wire::RefusalCode stopped_by) {
  switch (stopped_by) {
    case wire::NOT_ALLOWED:
    case wire::KEY_WITHDRAWN:
    case wire::TITLE_ERASED:
    case wire::GRANT_ENDED:
      return SessionEnd::kNotAllowed;
    case wire::BLOCKED:
      return SessionEnd::kBlocked;
    case wire::DISPLACED:
      return SessionEnd::kDisplaced;
    default:
      return SessionEnd::kQuit;
  }
}

SessionEnd end_for(const wire::Ending& ending) {
  if (ending.reached_end()) return SessionEnd::kEnd;
  return ending.keeps_grant() ? SessionEnd::kSuspended : end_for(ending.stopped_by());
}

SessionEnd end_of_grant(const wire::Save& save) {
  const bool ends = save.closing() && !save.ending().keeps_grant();
  return ends ? end_for(save.ending()) : SessionEnd::kNotYet;
}

}  // namespace kvod::access
