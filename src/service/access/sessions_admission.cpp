// The part of Sessions that decides who is a newcomer, and sees to it that nobody else is refused.

#include "service/access/sessions.h"

namespace kvod::access {
namespace {

using sharing::Standing;
using Verdict = Witnesses::Verdict;

constexpr Duration kVouchedFor = std::chrono::seconds(10);  // the box repeats itself well within it

}  // namespace

// Whether others than this node know of its admission: it has a ticket, or the witnesses' word.
bool Sessions::is_proven(Time now, const auth::Caller& caller, const wire::Want& want) {
  if (!caller.claim.continues(boxes_.wall_time(now))) return false;
  const store::Viewing viewing{caller.claim.subscriber, TitleId{want.title()}};
  if (boxes_.tickets().verify(want.ticket(), viewing.subscriber, viewing.title, want.session())) {
    ++counters_[want.homecoming() ? "homecomings" : "adoptions"];
    return true;
  }
  if (!want.ticket().empty()) ++counters_["ticket_rejected"];
  const auto doubt = doubts_.find(viewing.subscriber);
  if (doubt == doubts_.end() || !doubt->second.vouched) return false;
  return doubts_.extract(doubt).mapped().title == viewing.title;
}

bool Sessions::takes_over(Time now, const auth::Caller& caller) {
  if (!caller.claim.continues(boxes_.wall_time(now))) return false;
  const Session* live = find(caller.claim.subscriber);
  const auto past = past_.find(caller.claim.subscriber);
  const bool known = (live != nullptr && live->admitted) ||
                     (past != past_.end() && now < past->second.admitted_until);
  if (known) ++counters_["takeovers"];
  return known;
}

void Sessions::admit(Time now, const auth::Caller& caller, const wire::Want& want,
                     const Title& title) {
  const bool proven = is_proven(now, caller, want);
  Standing standing = Standing::kNewcomer;
  if (proven && want.homecoming()) {
    standing = Standing::kHomecoming;
  } else if (proven || takes_over(now, caller)) {
    standing = want.has_current() ? Standing::kAdmitted : Standing::kRebooted;
  }
  // Only a ticket outlasts the token: taking over must not be a way to go on starting films.
  if ((!proven || want.ticket().empty()) && !caller.claim.admits(boxes_.wall_time(now))) {
    ++refusals_;
    return turn_away(caller, want.session(), "the token has expired");
  }
  if (!proven && title.retired) {
    return refuse_if_new(now, caller, want.session(), title.id, "the title is retired");
  }
  if (!sharing::is_admitted(standing) && busy()) {
    ++counters_["refused_when_busy"];
    constexpr const char* kBusy = "the service is busy";
    if (proven) return turn_away(caller, want.session(), kBusy);
    return refuse_if_new(now, caller, want.session(), title.id, kBusy);
  }
  Session& session = open(now, caller, want.session(), title, standing);
  // `open` has ended any session that this one takes over. What the servers know of that holds
  // good, and the box must not wait for them while they are down: it would go and be refused.
  session.witnessed =
      proven || (session.admitted && past_.at(caller.claim.subscriber).witnessed == title.id);
  if (standing == Standing::kRebooted || (!proven && session.admitted)) witness(now, session);
  arrive(now, session, want);
}

// A session that is proven already does not wait for this, but its close must find it on record.
void Sessions::witness(Time now, const Session& session) {
  const auto done = [this, viewer = session.viewer](Time then, Verdict verdict) {
    const auto found = sessions_.find(viewer);
    if (found == sessions_.end() || found->second.witnessed) return;
    Session& waiting = found->second;
    if (verdict != Verdict::kAdmitted) {
      ++counters_["admissions_unwitnessed"];
      if (!waiting.admitted) return refused(then, viewer, "no server can start this title now");
    }
    waiting.admitted = waiting.witnessed = true;
    report_soon(then, waiting);
  };
  witnesses_.tell_admitted(now, {session.caller.claim.subscriber, session.title}, session.id, done);
}

// The box may have rebooted before the store heard of it. Unless it is refused it hears nothing,
// and its next Want is judged afresh.
void Sessions::refuse_if_new(Time now, const auth::Caller& caller, std::uint64_t id, TitleId title,
                             std::string refusal) {
  const SubscriberId subscriber = caller.claim.subscriber;
  if (is_in_doubt(subscriber)) return;
  doubts_[subscriber] = {title};
  const auto done = [=, this, refusal = std::move(refusal)](Time then, Verdict verdict) {
    doubts_.erase(subscriber);
    const Session* live = find(subscriber);
    if (verdict == Verdict::kAdmitted) {
      ++counters_["vouched_for"];
      doubts_[subscriber] = {title, true, then + kVouchedFor};
    } else if (verdict == Verdict::kStranger && (live == nullptr || live->id != id)) {
      ++refusals_;
      turn_away(caller, id, refusal);
    }
  };
  witnesses_.ask(now, {subscriber, title}, done);
}

bool Sessions::is_in_doubt(SubscriberId subscriber) const {
  const auto found = doubts_.find(subscriber);
  return found != doubts_.end() && !found->second.vouched;
}

}  // namespace kvod::access
