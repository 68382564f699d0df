#pragma once

#include "service/store/etcd/client.h"
#include "service/store/session_report.h"

namespace kvod::store {

// Ranges of keys, the oldest first, that hold every record of a session that began `from` then on,
// and maybe others. They are small, because etcd walks all of a range for each page that is read.
std::vector<Json> find_record_ranges(Client& client, Retention keep, std::optional<Date> from = {},
                                     std::optional<SubscriberId> subscriber = {});

}  // namespace kvod::store
