#pragma once

#include "base/core/directory.h"
#include "operate/cluster/cluster.h"
#include "operate/office/json.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::office {

using Viewings = std::map<TitleId, store::ViewingRecord>;

bool has_a_position(const store::ViewingRecord& record);  // or a bookmark
// A title that has been purged is null, and known only by its id.
Json describe_position(TitleId id, const store::ViewingRecord& record, const Title* title);
Json describe_positions(const Viewings& viewings, const Directory& directory);  // the latest first
Json describe_seats(const std::vector<store::Household::Seat>& seats);
Json describe_account(const store::Subscribers::Account& account, const Directory& directory);

// Throws store::Unanswered if the block is stored, but some hub may not know of it.
Json block(const cluster::Cluster& cluster, store::Subscribers& store, SubscriberId subscriber);
Json unblock(store::Subscribers& store, SubscriberId subscriber);
Json forget(store::Subscribers& store, SubscriberId subscriber);

}  // namespace kvod::office
