#pragma once

#include <stop_token>

#include "service/store/etcd/client.h"
#include "service/store/session_report.h"

// Erases what has been kept for long enough, a little at a time. Whatever a viewer changes
// meanwhile is left alone.
namespace kvod::store {

void expire_records(Client& client, Date began_before);  // by whole hours
// Bookmarks stay. A position of unknown age counts from `now`.
void expire_positions(Client& client, int slice, Date saved_before, Date now);
void expire_seats(Client& client, Date now);

// Notes this member's date, and returns one that most members have reached. So one clock that has
// jumped years ahead erases nothing.
Date agree_on_date(Client& client, std::size_t members, std::size_t self, Date own);

// One member's share of all that, until `stop`.
void run_expiry(const StoreConfig& config, std::size_t self, const std::stop_token& stop);

}  // namespace kvod::store
