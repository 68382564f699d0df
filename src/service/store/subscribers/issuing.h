#pragma once

#include <functional>
#include <stop_token>

#include "service/store/etcd/client.h"
#include "service/store/session_report.h"

// Keeps the logs of record_log.h up with the records. Whoever writes a record need not know of
// them.
namespace kvod::store {

// One round in the client's group: all its loose records, and some more of its packs. Only an
// upgrade, a restore or a move brings packs that may have something to issue, so keys::kPacksIssued
// notes how far they have been gone through, and the last two erase that. Throws Error.
// Returns how long the search of the loose ones took, which every round spends again.
Duration issue_records(Client& client, Retention keep, Date now, const std::stop_token& stop = {});

// Rounds in every group, until `stop`. None is begun while `date` gives none.
void run_issuing(const StoreConfig& config, const std::function<std::optional<Date>()>& date,
                 const std::stop_token& stop);

}  // namespace kvod::store
