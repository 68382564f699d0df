#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/core/timeline.h"

// A recorder may stop only while another is shown to hear each of its feeds whole. See
// journal/restarting-every-role.md.
namespace kvod::capture {

// What one recorder can show of its part in one order.
struct Cover {
  enum class Feed : std::uint8_t {
    kUnproven,  // it is starting, joining, damaged, behind or not on disk
    kDead,      // it listens, and no picture comes
    kWhole,
  };

  std::uint64_t order = 0;
  std::string name;
  Feed feed = Feed::kUnproven;
  BlockIndex whole_since = 0;  // the first of the blocks that it has heard whole, up to the latest
  BlockIndex passed = 0;       // the servers have as much as it has of the blocks before this one
};

void to_json(nlohmann::json& json, const Cover& cover);
void from_json(const nlohmann::json& json, Cover& cover);

// The name of an order that could lose a picture if the recorder with these covers stopped now.
std::optional<std::string> find_uncovered(const std::vector<Cover>& own,
                                          const std::vector<Cover>& of_others);

}  // namespace kvod::capture
