#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <stop_token>

#include "base/core/timeline.h"
#include "film/capture/order.pb.h"
#include "service/store/store_config.h"

namespace kvod::store {
class Client;
}

namespace kvod::capture {

enum class Stage : std::uint8_t {
  kWaiting,
  kNoFeed,  // it should have begun, and no recorder has heard a picture
  kMissed,
  kRecording,
  kFinishing,  // it is over, and is being made an ordinary title
  kRecorded,
  kCalledOff,
  kHeld,  // in a recorder's memory, until enough servers answer
};
Stage stage_of(const Order& order, Date now);
std::string_view name_of(Stage stage);

// Throws Error unless a recorder could follow it.
void check(const Order& order);

inline bool is_called_off(const Order& order) { return order.call_off() != Order::STANDS; }
// Of the ordinary edition once there is one, and until then of the live one. Empty with no format.
std::optional<Seconds> missing_of(const Order& order);

// A channel has hundreds of programmes waiting. They are left alone until an hour before they
// begin, so that they cost nothing, and so that no short absence takes them all from a recorder.
bool is_distant(const Order& order, Date now);

// Its entry, which is added if it has none.
Order::Holder& holder_in(Order& order, std::uint32_t recorder);

// Adds whatever another copy knows. A restore brings back an old copy, and a feed cannot be had
// again, so an order never goes back: see journal/an-order-never-goes-back.md.
void merge(const Order& other, Order& order);

// What the store has of one order.
struct StoredOrder {
  std::optional<Order> order;  // empty if it has none, or none that can be read
  std::string why_unreadable;
  std::int64_t revision = 0;
  bool is_misfiled = false;  // as after a restore. Any amendment puts that right
};
using StoredOrders = std::map<std::uint64_t, StoredOrder>;  // by id

// The orders in the store. Those that are finished lie apart, so that a week of them costs a new
// one nothing. Every call blocks, and throws Error if the store gives no answer.
class Orders {
 public:
  enum class Which : std::uint8_t { kAll, kUnfinished };
  // A key that changes in the same step as some orders, if it still has that revision.
  struct Guard {
    std::string key;
    std::int64_t revision = 0;
    std::string value;
  };

  explicit Orders(const store::StoreConfig& config, std::stop_token stop = {});
  ~Orders();

  static std::string key_of(std::uint64_t id);  // in the store, until it is finished

  StoredOrders look_up(Which which);
  StoredOrders look_up(const std::set<std::uint64_t>& ids);  // with an entry for each
  // By their starts. One that cannot be read is left out, and `unreadable` is told why.
  std::vector<Order> read(Which which, const std::function<void(const std::string&)>& unreadable);
  // Stores all these unfinished orders, or none if any has changed since its revision. Returns the
  // guard's new revision if it did.
  std::optional<std::int64_t> put_together(std::span<const StoredOrder> orders, const Guard& guard);
  void add(Order order);  // unless it is there. A call-off that the nodes remember goes with it
  // Adds what `draft` makes of the unfinished orders, to which none is added in between.
  Order add_beside(const std::function<Order(const std::vector<Order>&)>& draft);
  std::optional<Order> find(std::uint64_t id);
  std::set<std::string> claimed_of(const std::vector<std::string>& names);  // see store::Claim
  std::string name_of_store();  // which differs in one that is made anew
  bool has(std::uint64_t id);
  // From a backup or from the nodes, since the store was last empty, and with all of the catalog.
  bool were_restored();
  bool is_purged(std::uint64_t id);
  // The result, or nothing if the order has been erased. `change` must be harmless twice.
  std::optional<Order> amend(std::uint64_t id, const std::function<void(Order&)>& change);
  // After a restore, calls off again whatever had been called off since the backup. Returns all the
  // orders that were waiting, as they are now, but for the programmes of channels that still wait.
  std::vector<Order> repeat_call_offs();
  // The same for a backup's order that has yet to be stored, so that no recorder begins on it. It
  // returns the name if it changes the value.
  std::optional<std::string> repeat_call_off(std::string& value);
  void erase(std::uint64_t id);

 private:
  bool is_among_the_purged(std::uint64_t id);

  std::unique_ptr<store::Client> client_;
  std::optional<std::set<std::uint64_t>> purged_;  // when it was first asked for
};

}  // namespace kvod::capture
