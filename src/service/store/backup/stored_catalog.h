#pragma once

#include "service/store/backup/batches.h"
#include "service/store/backup/catalog_merge.h"
#include "service/store/etcd/client.h"

namespace kvod::store {

CatalogState read_catalog(Client& client);  // as of one instant

// Merges the store's catalog into `catalog`, and makes it equal to the result. Whoever changes a
// title meanwhile has the last word.
void raise_catalog_to(Client& client, const CatalogState& catalog, Batches& batches);

// Gives each title that 2.0.0 last wrote its first version, so that it wins over older copies of
// itself. A store that a restore has filled is left alone, since it may have such a copy.
void give_first_versions(Client& client);

}  // namespace kvod::store
