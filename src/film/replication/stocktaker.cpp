#include "film/replication/stocktaker.h"

#include <algorithm>

#include "base/core/failure_domains.h"

namespace kvod::replication {
namespace {

bool any_far_above(const Inventory::Numbers& load, const Inventory::Numbers& other) {
  return std::ranges::any_of(load, [&](const auto& each) {
    return each.second >= Inventory::number_for(each.first, other) + Stocktaker::kLoadWorthTelling;
  });
}

}  // namespace

std::optional<Inventory> Stocktaker::review(Time now, const Directory& directory, Inventory stock) {
  stock.copies_asked = follow_demand(now, directory, stock);
  const bool servers_changed = servers_ != directory.servers.size();
  servers_ = directory.servers.size();
  if (told_ == stock) return std::nullopt;
  // When servers come or go, films are about to be copied in order of their load.
  const bool due = !told_ || now >= told_at_ + kLoadGrowsOld || servers_changed ||
                   stock.films != told_->films || stock.takes_films != told_->takes_films ||
                   stock.leaving != told_->leaving || stock.copies_asked != told_->copies_asked ||
                   any_far_above(stock.load, told_->load) || any_far_above(told_->load, stock.load);
  if (!due) return std::nullopt;
  told_at_ = now;
  return told_ = std::move(stock);
}

// The load is that of all the title's servers, which does not grow as it is spread over more.
Inventory::Numbers Stocktaker::follow_demand(Time now, const Directory& directory,
                                             const Inventory& stock) {
  std::erase_if(demands_,
                [now](const auto& each) { return now >= each.second.seen + kDemandLasts; });
  const FailureDomains domains(directory);
  for (const auto& [title, own_load] : stock.load) {
    const auto left =
        static_cast<std::size_t>(std::ceil(directory.load_of(title) / kMostOfAServer));
    const auto copies = static_cast<std::uint32_t>(domains.copies_to_leave(left));
    if (copies <= Title::kUsualCopies) continue;
    if (Demand& demand = demands_[title]; copies >= demand.copies) demand = {copies, now};
  }
  Inventory::Numbers asked;
  for (const auto& [title, demand] : demands_) asked[title] = demand.copies;
  return asked;
}

}  // namespace kvod::replication
