#pragma once

#include "service/store/backup/batches.h"
#include "service/store/backup/catalog_merge.h"
#include "service/store/etcd/client.h"

namespace kvod::store {

CatalogState read_catalog(Client& client);  // as of one instant

// Merges the store's catalog into `catalog`, and makes it equal to the result.
// Whoever changes a film meanwhile has the last word.
void raise_catalog_to(Client& client, const CatalogState& catalog, Batches& batches);

}  // namespace kvod::store
