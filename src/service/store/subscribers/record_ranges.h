#pragma once

#include "service/store/etcd/router.h"
#include "service/store/session_report.h"

namespace kvod::store {

// Ranges of keys, the oldest first, that hold every record of a session that ended `since` then,
// and maybe others. They are small, because etcd walks all of a range for each page that is read.
std::vector<Json> find_record_ranges(Router& store, Retention keep, std::optional<Date> since = {});

// The folders of the hours that began before `until` and have a record that is not packed.
std::vector<std::string> find_unpacked_hours(Client& client, Retention keep, Date until);

std::vector<std::string> find_packed_hours(Client& client, Retention keep);

// Must come before a record that ended at `date` is packed into that folder. It lets a reader of
// later records pass over the hour.
void raise_packed_until(Client& client, const std::string& folder, Date date);

// Keys and packs that hold every record of one subscriber, and others.
std::vector<Entry> read_records_near(Client& client, Retention keep, SubscriberId subscriber);

}  // namespace kvod::store
