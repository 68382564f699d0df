#pragma once

#include <optional>

#include "operate/upkeep/drain.h"
#include "operate/upkeep/survey.h"
#include "service/store/catalog/claim.h"

// What the drains of all roles have in common.
namespace kvod::upkeep {

inline constexpr Duration kPollEvery = std::chrono::milliseconds(200);

bool comes_true(const std::function<bool()>& done, Seconds patience, Duration every = kPollEvery);
// Throws Error with `failure` if time runs out.
void await(const std::function<bool()>& done, Seconds patience, const std::string& failure,
           Duration every = kPollEvery);

// One drain at a time looks at the peers. It keeps its turn until the next would see what it did.
void await_turn(std::optional<store::Claim>& turn, const cluster::Cluster& cluster,
                Seconds patience);

// The others of its role and hub.
std::vector<cluster::Node> peers_of(const cluster::Cluster& cluster, const cluster::Node& node);
std::vector<Json> ask_status(const cluster::AdminClient& admin,
                             const std::vector<cluster::Node>& nodes);
// Throws Error unless each is healthy and has no fault of its own.
void require_sound(const cluster::AdminClient& admin, const std::vector<cluster::Node>& peers,
                   const cluster::Node& node);

// Stops them, and waits until each is back well: a new process, which is healthy, and has the links
// and no other faults than its status `before`.
void restart(const cluster::AdminClient& admin, const std::vector<cluster::Node>& nodes,
             const std::vector<Json>& before, const DrainOptions& options);

Json outcome_of(const cluster::Node& node, Time began, const DrainOptions& options);

}  // namespace kvod::upkeep
