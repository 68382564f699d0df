#include "operate/upkeep/purge.h"

#include "base/core/error.h"
#include "film/media/asset_folder.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/survey.h"
#include "service/store/catalog/catalog.h"

namespace kvod::upkeep {
namespace {

std::vector<const Title*> find_retired(const Directory& directory,
                                       const std::optional<std::string>& name) {
  std::vector<const Title*> titles;
  if (name) {
    titles = directory.all_named(*name);
    if (titles.empty()) throw Error("the catalog has no title named '{}'", *name);
    if (!titles.back()->retired) throw Error("'{}' is on view: retire it first", *name);
  } else {
    for (const auto& [id, title] : directory.titles()) titles.push_back(&title);
  }
  std::erase_if(titles, [](const Title* title) { return !title->retired; });
  return titles;
}

// The directory lists the nodes that are running, whichever cluster file we were given.
std::vector<cluster::Node> access_nodes_in(const Directory& directory) {
  std::vector<cluster::Node> nodes;
  nodes.reserve(directory.access_nodes.size());
  for (const auto& [id, entry] : directory.access_nodes) {
    nodes.push_back({.name = {cluster::Role::kAccess, raw(id)}, .address = entry.address});
  }
  return nodes;
}

// Empty if there is none.
std::string reason_to_keep(const Title& title, const std::vector<cluster::Node>& nodes,
                           const cluster::AdminClient& admin) {
  std::size_t viewers = 0;
  for (const Json& answer : ask_all(nodes, [&](const cluster::Node& node) {
         return admin.get(node, "/title", {{"name", title.name}});
       })) {
    if (answer.contains("trouble")) {
      return fmt::format("cannot tell who is watching it: {}",
                         answer["trouble"].get<std::string>());
    }
    viewers += std::ranges::count_if(answer["sessions"], [&](const Json& session) {
      return session["title_id"] == media::to_hex(title.id);
    });
  }
  return viewers == 0 ? "" : fmt::format("viewers are still watching it ({})", viewers);
}

}  // namespace

Purge purge(const cluster::Cluster& cluster, const std::optional<std::string>& name, bool force) {
  store::Catalog catalog(cluster::store_config(cluster));
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const Directory directory = catalog.read();
  Purge done;
  for (const Title* title : find_retired(directory, name)) {
    const std::string reason =
        force ? "" : reason_to_keep(*title, access_nodes_in(directory), admin);
    if (reason.empty()) {
      catalog.purge(title->id);
      done.erased.push_back(*title);
    } else {
      done.refusals.push_back(
          fmt::format("'{}' is kept: {}; --force goes ahead", title->name, reason));
    }
  }
  return done;
}

}  // namespace kvod::upkeep
