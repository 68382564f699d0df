#pragma once

#include <optional>

#include "base/core/directory.h"
#include "base/core/inventory.h"

namespace kvod::replication {

// Decides what one server tells the cluster of its films, and when: every node hears each change,
// so the load is told only once it has moved far, or grown old.
class Stocktaker {
 public:
  // A title gets enough copies to take no more than this of any server, after any failure.
  static constexpr double kMostOfAServer = 0.25;
  // A film that was in demand tonight probably will be tomorrow.
  static constexpr Duration kDemandLasts = std::chrono::hours(26);
  static constexpr std::uint32_t kLoadWorthTelling = Inventory::kWholeServer / 20;
  static constexpr Duration kLoadGrowsOld = std::chrono::minutes(5);

  // `stock` has the server's films and their load now. Returns it, with the copies that demand
  // asks for, if it is time to tell the cluster.
  std::optional<Inventory> review(Time now, const Directory& directory, Inventory stock);

 private:
  struct Demand {
    std::uint32_t copies = 0;
    Time seen;
  };

  Inventory::Numbers follow_demand(Time now, const Directory& directory, const Inventory& stock);

  std::map<TitleId, Demand> demands_;
  std::optional<Inventory> told_;
  Time told_at_;
  std::size_t servers_ = 0;  // at the last review
};

}  // namespace kvod::replication
