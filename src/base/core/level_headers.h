#pragma once

#include <optional>
#include <string>
#include <string_view>

// How HTTP between nodes carries the level. A request names the newest level of its program. If the
// cluster is past that, the answer is a refusal that names the cluster's.
namespace kvod {

inline constexpr const char* kNewestLevelHeader = "Kvod-Newest-Level";
inline constexpr const char* kClusterLevelHeader = "Kvod-Cluster-Level";
inline constexpr int kUpgradeRequired = 426;

std::string newest_level_header();
// The refusal's header, if a request with this one is to be refused.
std::optional<std::string> refusal_of_level(std::string_view newest_level);
// May end the process, as hear_of_peers_level() does.
void hear_refusal_of_level(std::string_view cluster_level, std::string_view peer);

}  // namespace kvod
