#include "film/ingest/copies.h"

#include <algorithm>
#include <thread>

#include "base/core/error.h"
#include "film/replication/peer.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {
namespace {

// Of the servers that are to join a title's holders.
std::vector<ServerId> lacking(const Directory& directory, TitleId title, const auth::Keys& keys) {
  if (directory.find(title) == nullptr) return {};  // purged meanwhile
  replication::Peers peers(directory, keys);
  std::vector<ServerId> servers = directory.keepers(title);
  servers.erase(servers.begin(), servers.begin() + std::ssize(directory.holders(title)));
  std::erase_if(servers, [&](ServerId server) {
    try {
      return peers[server].holds(title);
    } catch (const Error&) {
      return false;
    }
  });
  return servers;
}

}  // namespace

Title set_copies(const Destination& cluster, const std::string& name, std::size_t copies,
                 const std::function<void(const std::vector<ServerId>&)>& waiting) {
  if (copies < Title::kUsualCopies) {
    throw UsageError("a title has at least {} copies, not {}", Title::kUsualCopies, copies);
  }
  if (copies > std::max(cluster.servers, Title::kUsualCopies)) {
    throw UsageError("{} copies need as many servers, and the cluster has {}", copies,
                     cluster.servers);
  }
  store::Catalog catalog(cluster.store);
  const Title ordered = catalog.amend(name, [&](Title& title) {
    title.copies = std::min(title.copies, copies);
    title.copies_under_way = copies - title.copies;
  });
  while (true) {
    const std::vector<ServerId> servers = lacking(catalog.read(), ordered.id, cluster.keys);
    if (servers.empty()) break;
    waiting(servers);
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  return catalog.amend(name, [&](Title& title) {
    if (title.id != ordered.id || title.copies + title.copies_under_way != copies) {
      throw Error("\"{}\" was changed meanwhile", name);
    }
    title.copies = copies;
    title.copies_under_way = 0;
  });
}

}  // namespace kvod::ingest
