#pragma once

#include "service/store/backup/batches.h"
#include "service/store/backup/catalog_merge.h"
#include "service/store/etcd/client.h"

namespace kvod::store {

CatalogState read_catalog(Client& client);  // as of one instant

// Merges the store's catalog into `catalog`, and makes it equal to the result, with no old
// titles. Whoever changes a film meanwhile has the last word.
void raise_catalog_to(Client& client, const CatalogState& catalog, Batches& batches);

// Turns the old titles among entries that were read from the store into films. The store keeps its
// old titles until the catalog is first changed, so that nodes can be upgraded one by one.
void upgrade_stored_titles(Client& client, Entries& entries);

}  // namespace kvod::store
