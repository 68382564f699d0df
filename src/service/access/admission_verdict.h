#pragma once

#include "service/access/grants.h"
#include "service/sharing/access_policy.h"

// On what standing a box may begin a session. The function asks nobody, and remembers nothing.
// Whether there is room for a newcomer is then for the account of room to say.
namespace kvod::access {

// All that a node knows of a screen that wants a title, beside what its Want says.
struct AdmissionEvidence {
  // What the screen was doing at this node just now.
  enum class Memory : std::uint8_t { kNothing, kWatchedThisFilm, kWatchedAnotherFilm };
  // Who the node's processors have time for, beside viewers whose pictures depend on it.
  enum class Time : std::uint8_t { kForAll, kForHomecomings, kForNobody };

  GrantFinding grant;
  std::optional<Refusal> bar;  // why the token and the title would admit no newcomer
  bool token_admits = true;
  Memory memory = Memory::kNothing;
  Time time = Time::kForAll;
  bool was_refused = false;  // this very session, a moment ago
  bool is_waiting = false;   // in the waiting room, so it is known to be a newcomer
};

struct AdmissionVerdict {
  enum class Reason : std::uint8_t {
    kLetIn,
    kGrantEnded,
    kBarred,
    kUnknownHere,  // a peer has refused it, and it only asks whether this node knows it
    kRefusedBefore,
    kBusy,
  };
  // Why the screen is no newcomer.
  enum class Proof : std::uint8_t { kNone, kGrant, kMemory };

  Reason reason = Reason::kLetIn;
  Proof proof = Proof::kNone;
  sharing::Standing standing = sharing::Standing::kNewcomer;  // if it is let in
  // A refusal is not yet final if the box may have rebooted: somebody may still hold its grant.
  bool needs_witnesses = false;
};

AdmissionVerdict judge_admission(const wire::Want& want, const AdmissionEvidence& evidence);

}  // namespace kvod::access
