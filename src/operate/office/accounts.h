#pragma once

#include "base/core/directory.h"
#include "operate/cluster/cluster.h"
#include "operate/office/json.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::office {

// Viewers have places in these too, though the store does not list them.
void add_generated_titles(const cluster::Cluster& cluster, Directory& directory);

// {blocked, blocked_since, playing, positions}, with the latest position first.
Json describe_account(const store::Subscribers::Account& account, const Directory& directory);

// Throws store::Unanswered if the block is stored, but some hub may not know of it.
Json block(const cluster::Cluster& cluster, store::Subscribers& store, SubscriberId subscriber);
Json unblock(store::Subscribers& store, SubscriberId subscriber);
Json forget(store::Subscribers& store, SubscriberId subscriber);

}  // namespace kvod::office
