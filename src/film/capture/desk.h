#pragma once

#include <map>

#include "film/capture/orders.h"
#include "film/ingest/ingest.h"

// What an operator does with orders. Each call blocks, and throws Error or UsageError.
namespace kvod::capture {

struct Wish {
  std::vector<std::string> urls;
  std::string name;
  std::optional<Date> from;
  std::optional<Date> until;
  std::optional<Seconds> length;
  std::optional<double> keep_days;
  double stream_kbps = 0;
  std::string film_id;  // or else its name stands in
  std::vector<std::string> labels;
  std::optional<Protection> protection;
};

struct RecorderEntry {
  std::uint32_t ip = 0;
  std::string site;  // may be empty
};
using Recorders = std::map<std::uint32_t, RecorderEntry>;  // by id

// Gives two recorders one URL each, or both the same multicast one. `busy` is by their ids.
std::vector<Order::Feed> deal_feeds(std::vector<std::string> urls, const Recorders& recorders,
                                    std::map<std::uint32_t, double> busy);
// Throws Error if it would share a unicast port with another programme.
void refuse_a_taken_port(const Order& order, std::span<const Order> others);
void give_id_and_key(Order& order);

// With no I/O: the order, but for its id and its key. `others` are those in the
// store.
Order draft_order(const Wish& wish, const Recorders& recorders, std::span<const Order> others,
                  Date now);

class Desk {
 public:
  explicit Desk(const store::StoreConfig& store);

  Date now() const { return now_; }
  std::vector<Order> list();  // each under the name that its title has now
  Order order(const Wish& wish, const Recorders& recorders);
  Order extend(const std::string& name, Seconds by);
  // Ends a recording, and keeps what it has. An order that has nothing is erased, and then the
  // result is empty.
  std::optional<Order> stop(const std::string& name);
  // Lets a recording go on, and become a film, without the disks that are away now.
  Order give_up_disks(const std::string& name);

 private:
  Order find(const std::string& name);
  std::optional<Order> amend(const Order& order, const std::function<void(Order&)>& change);

  store::StoreConfig store_;
  Orders orders_;
  Date now_;
};

}  // namespace kvod::capture
