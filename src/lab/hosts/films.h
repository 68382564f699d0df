#pragma once

#include <vector>

#include "lab/history/facts.h"
#include "operate/cluster/cluster.h"

namespace kvod::lab {

// Puts the scenario's real films into the running cluster, as "real-1" and so on.
void ingest_films(const Scenario& scenario, const cluster::Cluster& cluster);

// By rank: the generated films, with the real ones, as the store has them, in the top places.
std::vector<Title> ranked_catalog(const Scenario& scenario, const cluster::Cluster& cluster);

// Lists the scenario's live titles in the store, with their dates for a run that begins at `start`.
void put_on_air(const Scenario& scenario, const cluster::Cluster& cluster, Date start);

history::Facts facts_of_run(const Scenario& scenario, const cluster::Cluster& cluster,
                            const std::vector<Title>& catalog);

}  // namespace kvod::lab
