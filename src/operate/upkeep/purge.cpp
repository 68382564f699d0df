#include "operate/upkeep/purge.h"

#include <fmt/format.h>

#include "base/core/error.h"
#include "film/media/asset_folder.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/survey.h"
#include "protocol/auth/grant.h"
#include "service/store/catalog/catalog.h"
#include "service/store/subscribers/subscribers.h"

namespace kvod::upkeep {
namespace {

std::vector<const Title*> find_retired(const Directory& directory,
                                       const std::optional<std::string>& name) {
  if (!name) {
    std::vector<const Title*> titles;
    for (const auto& [id, title] : directory.titles()) {
      if (title.retired && !title.is_rendition()) titles.push_back(&title);
    }
    return titles;
  }
  std::vector<const Title*> titles = find_retired_by(directory, *name);
  if (titles.empty()) throw Error("'{}' is on view: retire it first", *name);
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

// One that is cut from the store goes on serving its viewers after its entry has lapsed.
std::vector<cluster::Node> running_unlisted(const cluster::Cluster& cluster,
                                            const Directory& directory) {
  std::vector<cluster::Node> nodes = cluster.all(cluster::Role::kAccess);
  std::erase_if(nodes, [&](const cluster::Node& node) {
    return directory.access_nodes.contains(AccessId{node.name.id});
  });
  return possibly_running(nodes);
}

std::string may_come_back(SubscriberId subscriber) {
  return fmt::format(
      "subscriber {} is still watching it, or may come back to it within {} hours of its "
      "retirement",
      raw(subscriber), auth::Grant::kLasts.count());
}

// Empty if the directory and the nodes know of none.
std::string reason_to_keep(const Title& title, const Directory& directory,
                           const std::vector<cluster::Node>& nodes,
                           const cluster::AdminClient& admin, store::Subscribers& subscribers) {
  const Title* successor = directory.find_by_viewings(title.viewings_id());
  if (successor != nullptr && !successor->retired && directory.lacks_an_asset_of(*successor) &&
      !directory.copies_of(title.id).empty()) {
    return "the title that replaced it is lost, so its own copies are the last of the film";
  }
  std::size_t viewers = 0;
  std::vector<store::ScreensGrant> held;
  // A node that is cut from the store may know it by an earlier name.
  for (const TitleId asset : title.assets_of_edition()) {
    const std::string id = media::to_hex(asset);
    for (const Json& answer : ask_all(nodes, [&](const cluster::Node& node) {
           return admin.get(node, "/title", {{"name", title.name}, {"id", id}});
         })) {
      if (answer.contains("trouble")) {
        return fmt::format("cannot tell who is watching it: {}",
                           answer["trouble"].get<std::string>());
      }
      viewers +=
          std::ranges::count_if(answer.value("sessions", Json::array()),
                                [&](const Json& session) { return session["title_id"] == id; });
      for (const Json& grant : answer.value("open_grants", Json::array())) {
        held.push_back(grant.get<store::ScreensGrant>());
      }
    }
  }
  if (viewers > 0) return fmt::format("viewers are still watching it ({})", viewers);
  const std::optional<SubscriberId> absent = subscribers.find_viewer_among(held, title);
  return absent ? may_come_back(*absent) : "";
}

}  // namespace

std::vector<const Title*> find_retired_by(const Directory& directory,
                                          const std::string& name_or_id) {
  std::vector<const Title*> titles = directory.all_named(name_or_id);
  for (const auto& [id, title] : directory.titles()) {
    if (media::to_hex(id) == name_or_id) titles = {&title};
  }
  if (titles.empty()) throw Error("the catalog has no title named '{}'", name_or_id);
  if (titles[0]->is_rendition()) {
    throw Error("{} is a rendition, which goes with its title: give {}", name_or_id,
                media::to_hex(titles[0]->edition_id()));
  }
  std::erase_if(titles, [](const Title* title) { return !title->retired; });
  const auto differs = [&](const Title* title) {
    return title->film_key() != titles[0]->film_key();
  };
  if (std::ranges::none_of(titles, differs)) return titles;
  std::vector<std::string> ids;
  ids.reserve(titles.size());
  for (const Title* title : titles) ids.push_back(media::to_hex(title->id));
  throw Error("give the id of one of them: {}", fmt::join(ids, ", "));
}

bool NeedOfTitles::is_still_needed(const Title& title) {
  const Directory directory = store::Catalog(cluster::store_config(cluster_)).read();
  std::vector<cluster::Node> nodes = access_nodes_in(directory);
  std::ranges::move(running_unlisted(cluster_, directory), std::back_inserter(nodes));
  const cluster::AdminClient admin(cluster::load_keys(cluster_));
  std::erase_if(viewers_, [&](const auto& each) { return directory.find(each.first) == nullptr; });
  store::Subscribers subscribers(cluster::store_config(cluster_));
  if (!reason_to_keep(title, directory, nodes, admin, subscribers).empty()) return true;
  const auto found = subscribers.find_viewers({&title}, viewers_[title.id]);
  if (found.empty()) return false;
  viewers_[title.id] = found.at(title.id);
  return true;
}

Purge purge(const cluster::Cluster& cluster, const std::optional<std::string>& name, bool force) {
  store::Catalog catalog(cluster::store_config(cluster));
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  const Directory directory = catalog.read();
  std::vector<cluster::Node> nodes = access_nodes_in(directory);
  if (!force) {
    std::ranges::move(running_unlisted(cluster, directory), std::back_inserter(nodes));
  }
  store::Subscribers subscribers(cluster::store_config(cluster));
  Purge done;
  const auto keep = [&](const Title& title, const std::string& reason) {
    done.refusals.push_back(
        fmt::format("'{}' is kept: {}; --force goes ahead", title.name, reason));
  };
  std::vector<const Title*> unwatched;
  for (const Title* title : find_retired(directory, name)) {
    const std::string reason =
        force ? "" : reason_to_keep(*title, directory, nodes, admin, subscribers);
    reason.empty() ? unwatched.push_back(title) : keep(*title, reason);
  }
  std::map<TitleId, SubscriberId> absent;
  if (!force) absent = subscribers.find_viewers(unwatched);
  for (const Title* title : unwatched) {
    if (const auto viewer = absent.find(title->id); viewer != absent.end()) {
      keep(*title, may_come_back(viewer->second));
    } else {
      catalog.purge(*title);
      done.erased.push_back(*title);
    }
  }
  return done;
}

}  // namespace kvod::upkeep
