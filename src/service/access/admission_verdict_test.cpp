#include "service/access/admission_verdict.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

using Memory = AdmissionEvidence::Memory;
using Reason = AdmissionVerdict::Reason;
using sharing::Standing;

// Calls `check` with every combination of a Want's claims and of evidence.
template <typename Check>
void for_every_case(const Check& check) {
  const std::array<GrantFinding, 3> grants{NoGrant{}, auth::Grant{}, Refusal{wire::GRANT_ENDED}};
  for (int number = 0; number < 3 * 3 * 3 * 256; ++number) {
    int rest = number;
    const auto take = [&rest](int choices) {
      return std::exchange(rest, rest / choices) % choices;
    };
    wire::Want want;
    want.set_session(7);
    if (take(2) == 1) want.mutable_current();
    want.set_homecoming(take(2) == 1);
    want.set_reconnects(take(2) == 1);
    want.set_refused_elsewhere(take(2) == 1);
    const AdmissionEvidence evidence{
        .grant = grants.at(take(3)),
        .bar = take(2) == 1 ? std::optional(Refusal{wire::NO_SUCH_TITLE}) : std::nullopt,
        .token_admits = take(2) == 1,
        .memory = static_cast<Memory>(take(3)),
        .time = static_cast<AdmissionEvidence::Time>(take(3)),
        .was_refused = take(2) == 1,
        .is_waiting = take(2) == 1};
    SCOPED_TRACE(number);
    check(want, evidence, judge_admission(want, evidence));
  }
}

bool holds_a_grant(const AdmissionEvidence& evidence) {
  return std::holds_alternative<auth::Grant>(evidence.grant);
}

TEST(AdmissionVerdict, APictureUnderAGrantIsNeverRefusedUnlessItIsServedElsewhere) {
  for_every_case([](const wire::Want& want, const auto& evidence, const auto& verdict) {
    if (!holds_a_grant(evidence) || !want.has_current() || want.homecoming()) return;
    EXPECT_EQ(verdict.reason, Reason::kLetIn);
    EXPECT_EQ(verdict.standing, Standing::kAdmitted);
  });
}

TEST(AdmissionVerdict, OnlyAGrantPassesABar) {
  for_every_case([](const wire::Want& /*want*/, const auto& evidence, const auto& verdict) {
    if (!evidence.bar || holds_a_grant(evidence)) return;
    EXPECT_NE(verdict.reason, Reason::kLetIn);
  });
}

TEST(AdmissionVerdict, ANewcomerIsLetInOnlyIfThereIsTimeForAll) {
  for_every_case([](const wire::Want& /*want*/, const auto& evidence, const auto& verdict) {
    if (verdict.reason != Reason::kLetIn || verdict.standing != Standing::kNewcomer) return;
    EXPECT_EQ(evidence.time, AdmissionEvidence::Time::kForAll);
    EXPECT_FALSE(evidence.was_refused);
  });
}

TEST(AdmissionVerdict, AScreenThatMayHaveRebootedIsNotRefusedBeforeWitnessesAreAsked) {
  for_every_case([](const wire::Want& /*want*/, const auto& evidence, const auto& verdict) {
    const bool is_unknown = std::holds_alternative<NoGrant>(evidence.grant) &&
                            evidence.token_admits && !evidence.is_waiting;
    if (!is_unknown || verdict.reason == Reason::kLetIn) return;
    EXPECT_TRUE(verdict.needs_witnesses);
  });
}

TEST(AdmissionVerdict, AScreenThatComesFromAnotherFilmIsANewcomerToOneThatItLeftOpen) {
  wire::Want want;
  want.set_session(7);
  AdmissionEvidence evidence{.grant = auth::Grant{}};
  EXPECT_EQ(judge_admission(want, evidence).standing, Standing::kRebooted);
  evidence.memory = Memory::kWatchedAnotherFilm;
  EXPECT_EQ(judge_admission(want, evidence).standing, Standing::kNewcomer);
}

}  // namespace
}  // namespace kvod::access
