#include "ingest/copies.h"

#include <algorithm>
#include <thread>

#include "core/error.h"
#include "replication/peer.h"
#include "store/catalog/catalog.h"

namespace kvod::ingest {
namespace {

// Of the servers that are to join a title's holders.
std::vector<ServerId> lacking(const Directory& directory, TitleId title, const auth::Keys& keys) {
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
  const std::size_t most = std::max(cluster.servers, Title::kUsualCopies);
  if (copies < Title::kUsualCopies || copies > most) {
    throw UsageError("a title has from {} to {} copies in this cluster, not {}",
                     Title::kUsualCopies, most, copies);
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
