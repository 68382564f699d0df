#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "base/core/strain.h"
#include "base/core/title.h"
#include "base/core/trouble.h"
#include "protocol/transport/counters.h"
#include "protocol/wire/network.h"

namespace kvod::transport {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Traffic, service, interaction, parity, repair, padding)
}

namespace kvod::daemon {

using Json = nlohmann::json;

// A stream server or an access node, with all that it needs, as the shell sees it. Every call is
// made on the loop's thread.
class Service {
 public:
  virtual ~Service() = default;

  virtual wire::Endpoint& endpoint() = 0;
  virtual void drain(Time now) = 0;
  virtual void give_up_films() {}
  virtual void join_hub(const std::string& /*hub*/) {}  // so that its boxes learn of those nodes
  virtual void undrain() = 0;                           // undoes all three
  virtual void set_budget(double streams) = 0;
  // With the titles that have been put or erased, which leaves out the generated ones.
  virtual void directory_changed(const std::vector<TitleId>& /*titles*/) {}
  virtual bool hears(ServerId) const { return false; }
  virtual bool hears_peer(AccessId, Time) const { return false; }
  // The share of the time since the last call that the busiest thread ran or waited to.
  virtual void note_strain(Time /*now*/, const Strain& /*strain*/) {}

  // Holds at least `trouble` (why it cannot serve; null if it can), `draining` and `drained`.
  virtual Json status(Time now) const = 0;
  // All that is wrong now, whether or not the node can still serve. Asked about once a second.
  virtual Troubles troubles(Time) const { return {}; }
  virtual Json title(const Title& title, Time now) const = 0;
  virtual Json open_grants(TitleId, Time) const { return Json::array(); }
  virtual Json flash() const { return Json::object(); }
  virtual Json sessions(SubscriberId, Time) const { return Json::array(); }
  virtual std::vector<ScreenId> screens() const { return {}; }
  virtual bool blocks(SubscriberId) const { return false; }

  virtual Seconds buffered() const { return 0; }
  virtual std::vector<Seconds> take_merge_times() { return {}; }
};

}  // namespace kvod::daemon
