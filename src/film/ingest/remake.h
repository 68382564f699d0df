#pragma once

#include "film/ingest/plan/fit.h"
#include "service/store/film.h"

// Whether a master is made anew, and with which options: see journal/decisions-are-stored.md.
namespace kvod::ingest {

// What a command asks for one master.
struct EditionOrder {
  store::MasterHash master = 0;
  store::Provenance provenance;         // the options that were given, and the cluster as it is now
  std::optional<store::Ladder> ladder;  // empty if none was given
  bool replace = false;
  bool has_id_option = false;
};

struct EditionPlan {
  bool is_due = false;  // the current edition is of this master, and must be made anew
  store::Ladder ladder;
  store::Provenance provenance;
  std::vector<std::string> notes;  // of what was asked for and is not done
};

// Raised whenever a release mends what ingest makes of a master, so that --replace makes it anew.
inline constexpr std::uint32_t kIngestRevision = 2;

// How the film's next edition is made, if there is to be one. Whatever the command leaves unsaid is
// as it was for that master, and what the operator has rolled back is not made again.
EditionPlan plan_edition(const EditionOrder& order, const store::Film& film,
                         const store::Provenance& of_latest);

store::MasterOptions options_of(const Choices& choices, std::optional<Seconds> longest_group);

// `limits` with these options, for an edition that takes the place of `old`, if that is not null.
Limits limits_for(Limits limits, const store::MasterOptions& options, const store::Edition* old,
                  store::MasterHash master);

// Throws Error if a player could show an asset of `old` and none of `next`, and no --codec was
// given.
void require_same_players(const store::Edition& old, const store::Edition& next);

// 4.0.0 did not store its --sound. Throws Error if a remake has lost what that may have decided.
void require_same_sound(const store::Edition& old, const store::Edition& remade);

}  // namespace kvod::ingest
