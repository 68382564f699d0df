#pragma once

#include <string>
#include <vector>

#include "service/store/backup/catalog_merge.h"
#include "service/store/etcd/client.h"
#include "service/store/format/values.h"

// Nodes remember titles, changes and purges that a store which was made anew has lost. They may not
// put them back themselves, or viewers could open films before their places were restored. So they
// offer them, and a restore takes them up.
namespace kvod::store {

// Then marks `node` as heard, even if it offers nothing.
void make_offer(Client& client, const std::string& node, const Entries& entries);

// Waits a few seconds for these nodes to be heard, and returns those that were not.
std::vector<std::string> await_offers(Client& client, std::vector<std::string> nodes);

struct Offers {
  CatalogState catalog;
  std::vector<std::string> keys;  // under which they lie
};
Offers read_offers(Client& client);

// Throws Error while the store is behind what nodes offer, or is half restored. Whatever was built
// on such a catalog would compete with what the restore brings back.
void require_whole_catalog(Client& client);

// After a restore, the catalog is only the backup's until a node is heard. A change made to that
// would undo what nodes remember of the title, so the second throws Error till then.
void note_that_a_node_is_awaited(Client& client);
void require_a_node_heard(Client& client);

}  // namespace kvod::store
