#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "operate/cluster/cluster.h"

// The cluster's side of an upgrade, as docs/upgrading.md has it.
namespace kvod::upkeep {

// {level, migrated, command, groups, nodes, can_finish, obstacles}
nlohmann::json upgrade_status(const cluster::Cluster& cluster);
std::string upgrade_text(const nlohmann::json& status);

// Brings the cluster to this program's newest level, from wherever an earlier try stopped. Returns
// {level, raised, backup}. With no `backup` it names a new file in the current folder.
nlohmann::json finish_upgrade(const cluster::Cluster& cluster,
                              const std::optional<std::filesystem::path>& backup);

// A store that was made anew starts at the oldest level, and a backup may be from before a raise.
// This brings it to the highest that it or any of a survey's `nodes` has had.
void regain_level(const cluster::Cluster& cluster, const nlohmann::json& nodes);

// What `kvod status` says of a survey's nodes. Empty unless an upgrade is under way.
std::string upgrade_notice(const nlohmann::json& nodes);

}  // namespace kvod::upkeep
