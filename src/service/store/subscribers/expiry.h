#pragma once

#include <stop_token>

#include "service/store/etcd/client.h"
#include "service/store/session_report.h"

// Erases what has been kept for long enough and packs what has gone cold, a little at a time.
// Whatever a viewer changes meanwhile is left alone.
namespace kvod::store {

inline constexpr std::chrono::hours kColdAfter{6};

void expire_records(Client& client, Date began_before);  // by whole hours
void expire_log(Client& client, int slice, Date began_before);
// It issues them first: see record_log.h.
void pack_records(Client& client, Retention keep, Date now);
// Bookmarks stay when a position expires. One of unknown age counts from `now`.
void tidy_viewings(Client& client, int slice, Retention keep, Date now);
void expire_seats(Client& client, Date now);

// Notes this member's date, and returns one that most members have reached. So one clock that has
// jumped years ahead erases nothing.
Date agree_on_date(Client& client, std::size_t members, std::size_t self, Date own);

// One member's share of all that, until `stop`.
void run_expiry(const StoreConfig& config, std::size_t self, const std::stop_token& stop);

}  // namespace kvod::store
