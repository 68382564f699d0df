#include "film/ingest/copies.h"

#include <algorithm>
#include <thread>

#include "base/core/error.h"
#include "base/core/inventory.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {
namespace {

// Those that should have the title and can take it, and do not have it yet.
std::vector<ServerId> lacking(const Directory& directory, TitleId title) {
  std::vector<ServerId> servers = directory.keepers(title);
  std::erase_if(servers, [&](ServerId server) {
    const Inventory& stock = *directory.inventories.at(server);
    return stock.films.contains(title) || !stock.takes_films;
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
  catalog.amend(name, [&](store::Film& film) { film.copies.set(copies); });
  while (true) {
    const std::optional<Title> title = catalog.find(name);
    if (!title) throw Error("the catalog has no title named '{}'", name);
    if (title->copies != copies) throw Error("\"{}\" was changed meanwhile", name);
    Directory directory = catalog.read_servers();
    const auto count_copies = [&](TitleId asset) { return directory.copies_of(asset).size(); };
    const TitleId scarcest = std::ranges::min(title->assets_of_edition(), {}, count_copies);
    directory.put({.id = scarcest, .copies = copies});
    const std::size_t made = count_copies(scarcest);
    if (made >= std::min(copies, cluster.servers)) return *title;
    const std::vector<ServerId> servers = lacking(directory, scarcest);
    if (made == 0 || servers.empty()) {
      throw Error("\"{}\" has {} copies, and the rest wait until {}; see `kvod status`", name, made,
                  made == 0 ? "it is no longer lost" : "more servers can take one");
    }
    waiting(servers);
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
}

}  // namespace kvod::ingest
