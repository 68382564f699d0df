#include "client/gateway/rack.h"

#include "base/core/darkness.h"
#include "base/core/random.h"
#include "client/gateway/bay.h"

namespace kvod::gateway {

Rack::Rack(const cluster::Cluster& cluster, std::size_t threads, Incidents& incidents,
           std::string hub)
    : cluster_(cluster), incidents_(incidents), hub_(std::move(hub)) {
  while (bays_.size() < threads) bays_.push_back(std::make_unique<Bay>(*this));
}

Rack::~Rack() = default;

void Rack::shut_down() {
  for (const auto& bay : bays_) bay->begin_shutdown();
  for (const auto& bay : bays_) bay->join();
}

Bay& Rack::bay_of(SubscriberId subscriber) { return *bays_[mix(raw(subscriber)) % bays_.size()]; }

Troubles Rack::troubles(Time now) const {
  if (now - kTroubleLingers > unanswered_at_.load()) {
    return darkness_of(interrupted_, boxes_, "its path to the access nodes");
  }
  return {{"cut_off",
           "no access node answers its players' openings: if they are running, check its path "
           "to them"}};
}

void Rack::note_strain(double pressure, bool short_of_memory) {
  pressure_ = pressure;
  short_of_memory_ = short_of_memory;
}

void Rack::note_access_nodes(const Directory& directory) {
  const std::scoped_lock lock(mutex_);
  access_nodes_.clear();
  for (const auto& [id, node] : directory.access_nodes) {
    access_nodes_.push_back(
        {.name = {cluster::Role::kAccess, raw(id)}, .address = node.address, .hub = node.hub});
  }
}

std::vector<cluster::Node> Rack::access_nodes() const {
  const std::scoped_lock lock(mutex_);
  return access_nodes_;
}

}  // namespace kvod::gateway
