#include "client/gateway/whereabouts.h"

namespace kvod::gateway {

Whereabouts::Bid Whereabouts::bid_for(const Pass& pass) {
  const std::scoped_lock lock(mutex_);
  return {this, [this, bid = bids_.insert(pass.name())](void* /*self*/) {
            const std::scoped_lock withdrawing(mutex_);
            bids_.erase(bid);
          }};
}

bool Whereabouts::has_bid_for(const Pass& pass) const {
  const std::scoped_lock lock(mutex_);
  return bids_.contains(pass.name());
}

void Whereabouts::note(Time now, const Pass& pass, std::size_t peer) {
  const std::scoped_lock lock(mutex_);
  sightings_[pass.name()] = {peer, now};
  if (now < tidy_at_) return;
  tidy_at_ = now + kRememberedFor;
  std::erase_if(sightings_,
                [now](const auto& each) { return now > each.second.at + kRememberedFor; });
}

std::optional<std::size_t> Whereabouts::last_holder(const Pass& pass) const {
  const std::scoped_lock lock(mutex_);
  const auto found = sightings_.find(pass.name());
  return found == sightings_.end() ? std::nullopt : std::optional(found->second.peer);
}

void Whereabouts::forget(const Pass& pass) {
  const std::scoped_lock lock(mutex_);
  sightings_.erase(pass.name());
}

}  // namespace kvod::gateway
