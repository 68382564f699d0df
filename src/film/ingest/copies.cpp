#include "film/ingest/copies.h"

#include <algorithm>
#include <thread>

#include "base/core/error.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {
namespace {

std::vector<ServerId> lacking(const Directory& directory, const Title& title) {
  const std::vector<ServerId> copies = directory.copies_of(title.id);
  std::vector<ServerId> servers = directory.rank_servers(title.id, title.copies);
  std::erase_if(servers, [&](ServerId server) { return std::ranges::count(copies, server) > 0; });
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
  const Title ordered = catalog.amend(name, [&](Title& title) { title.copies = copies; });
  while (true) {
    const std::optional<Title> title = catalog.find(name);
    if (!title) throw Error("the catalog has no title named '{}'", name);
    if (*title != ordered) throw Error("\"{}\" was changed meanwhile", name);
    const std::vector<ServerId> servers = lacking(catalog.read_servers(), ordered);
    if (servers.empty()) return *title;
    waiting(servers);
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

}  // namespace kvod::ingest
