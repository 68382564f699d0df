#include "service/access/admission_verdict.h"

namespace kvod::access {
namespace {

using Proof = AdmissionVerdict::Proof;

// Room is held for one viewing. So a screen that comes straight from another film is a newcomer,
// even to a film that it once left open.
Proof proof_of(const wire::Want& want, const auth::Grant* held, AdmissionEvidence::Memory memory) {
  using enum AdmissionEvidence::Memory;
  if (held == nullptr) return memory == kWatchedThisFilm ? Proof::kMemory : Proof::kNone;
  const bool goes_on =
      want.has_current() || want.reconnects() || held->was_given_to(want.session());
  return goes_on || memory != kWatchedAnotherFilm ? Proof::kGrant : Proof::kNone;
}

}  // namespace

AdmissionVerdict judge_admission(const wire::Want& want, const AdmissionEvidence& evidence) {
  using enum AdmissionVerdict::Reason;
  using enum AdmissionEvidence::Time;
  using sharing::Standing;
  const auto* held = std::get_if<auth::Grant>(&evidence.grant);
  const bool may_have_a_grant = held == nullptr && evidence.token_admits;

  if (std::holds_alternative<Refusal>(evidence.grant) &&
      (insists_on_its_grant(want) || (evidence.bar && want.has_current()))) {
    return {.reason = kGrantEnded};
  }
  if (evidence.bar && held == nullptr) {
    return {.reason = kBarred, .needs_witnesses = may_have_a_grant};
  }

  const Proof proof = proof_of(want, held, evidence.memory);
  if (proof == Proof::kNone) {
    if (want.refused_elsewhere()) {
      return {.reason = kUnknownHere, .needs_witnesses = may_have_a_grant};
    }
    const bool is_in_doubt = may_have_a_grant && !evidence.is_waiting;
    if (evidence.was_refused) return {.reason = kRefusedBefore, .needs_witnesses = is_in_doubt};
    if (evidence.time != kForAll) return {.reason = kBusy, .needs_witnesses = is_in_doubt};
    return {.standing = Standing::kNewcomer};
  }
  if (proof == Proof::kGrant && want.homecoming()) {
    if (evidence.time == kForNobody) return {.reason = kBusy, .proof = proof};
    return {.proof = proof, .standing = Standing::kHomecoming};
  }
  return {.proof = proof,
          .standing = want.has_current() ? Standing::kAdmitted : Standing::kRebooted};
}

}  // namespace kvod::access
