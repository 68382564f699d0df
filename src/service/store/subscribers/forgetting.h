#pragma once

#include <stop_token>

#include "service/store/etcd/router.h"
#include "service/store/session_report.h"

// Carries out orders to forget. The command does so itself, but it may be killed, and a restore may
// bring back what it erased, before or after a node brings back the order.
namespace kvod::store {

struct Forgotten {
  std::size_t viewings = 0;
  std::size_t records = 0;
};

// Erases the viewings and records of which nothing is later than `until`. A copy of a request that
// comes late finds other values than it names, and erases none.
Forgotten erase_subscriber(Client& client, Retention keep, SubscriberId subscriber, Date until);

enum class Marks : std::uint8_t { kNew, kAll };
// Those of the client's group.
void carry_out_forgetting(Client& client, Retention keep, Marks which);
// A hash cannot be undone, so this reads the whole store. Only a restore calls for it.
void erase_the_buried(Router& store, Retention keep);

// A member looks for new marks, until `stop`.
void run_forgetting(const StoreConfig& config, const std::stop_token& stop);

}  // namespace kvod::store
