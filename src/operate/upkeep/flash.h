#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "base/core/title.h"
#include "operate/cluster/cluster.h"

namespace kvod::upkeep {

inline constexpr int kLowestRank = 1'000'000;

// Throws Error if no node has flash.
void require_flash(const cluster::Cluster& cluster);
// These do too, or if there is no such title.
void set_pinned(const cluster::Cluster& cluster, const std::string& name, bool pinned);
void expect_rank(const cluster::Cluster& cluster, const std::string& name, std::uint32_t rank);
void expect_rank(const cluster::Cluster& cluster, const Title& title, std::uint32_t rank);

// The titles that are pinned, on some node's flash or due to be, in order of rank.
nlohmann::json flash_titles(const cluster::Cluster& cluster);
std::string flash_text(const nlohmann::json& titles);

}  // namespace kvod::upkeep
