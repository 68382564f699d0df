#include "operate/upkeep/purge.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "base/core/error.h"
#include "film/media/asset_folder.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/survey.h"
#include "operate/upkeep/unstored_grants.h"
#include "protocol/auth/grant.h"
#include "service/store/catalog/catalog.h"
#include "service/store/catalog/store_dates.h"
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

// What the directory and the running nodes know of who needs a title.
class Witnesses {
 public:
  Witnesses(const cluster::Cluster& cluster, store::Catalog& catalog, const Directory& directory,
            store::Subscribers& subscribers)
      : store_(cluster::store_config(cluster)),
        admin_(cluster::load_keys(cluster)),
        catalog_(catalog),
        directory_(directory),
        subscribers_(subscribers),
        access_nodes_(access_nodes_in(directory)) {
    std::ranges::move(running_unlisted(cluster, directory), std::back_inserter(access_nodes_));
  }

  struct Word {
    std::string reason_to_keep;  // empty if they know of none
    Duration lasts{};            // if the only reason is that nobody can tell
  };

  Word about(const Title& title) {
    const Title* successor = directory_.find_by_viewings(title.viewings_id());
    const bool has_copies = !directory_.copies_of(title.id).empty();
    if (successor != nullptr && !successor->retired && directory_.lacks_an_asset_of(*successor) &&
        has_copies) {
      return {"the title that replaced it is lost, so its own copies are the last of the film"};
    }
    std::string reason = word_of_access_nodes(title);
    return reason.empty() && has_copies ? word_of_servers(title) : Word{std::move(reason)};
  }

  // A doubt of a minute follows each restart of a whole cluster, so a command waits that out.
  std::string await_reason_to_keep(const Title& title) {
    Word word = about(title);
    if (word.lasts == Duration() || word.lasts > store::kTimeToBegin) return word.reason_to_keep;
    spdlog::warn("waiting for {:.0f} s: {}", to_seconds(word.lasts), word.reason_to_keep);
    std::this_thread::sleep_for(word.lasts + kDatesApart);
    return about(title).reason_to_keep;
  }

 private:
  static constexpr Duration kDatesApart = std::chrono::seconds(1);  // of two readings

  // A node that is cut from the store may know the title by an earlier name.
  std::vector<Json> ask(const std::vector<cluster::Node>& nodes, const Title& title,
                        TitleId asset) const {
    return ask_all(nodes, [&](const cluster::Node& node) {
      return admin_.get(node, "/title", {{"name", title.name}, {"id", media::to_hex(asset)}});
    });
  }

  static void collect_grants(const Json& answer, std::vector<store::ScreensGrant>& held) {
    for (const Json& grant : answer.value("open_grants", Json::array())) {
      held.push_back(grant.get<store::ScreensGrant>());
    }
  }

  std::string word_of_access_nodes(const Title& title) {
    std::size_t viewers = 0;
    std::vector<store::ScreensGrant> held;
    for (const TitleId asset : title.assets_of_edition()) {
      const std::string id = media::to_hex(asset);
      for (const Json& answer : ask(access_nodes_, title, asset)) {
        if (answer.contains("trouble")) {
          return fmt::format("cannot tell who is watching it: {}",
                             answer["trouble"].get<std::string>());
        }
        viewers +=
            std::ranges::count_if(answer.value("sessions", Json::array()),
                                  [&](const Json& session) { return session["title_id"] == id; });
        collect_grants(answer, held);
      }
    }
    if (viewers > 0) return fmt::format("viewers are still watching it ({})", viewers);
    const std::optional<SubscriberId> absent = subscribers_.find_viewer_among(held, title);
    return absent ? may_come_back(*absent) : "";
  }

  // Or an earlier date.
  store::Date first_listed(const Title& title) {
    if (const auto on_air = title.timeline.extent.live_since) return *on_air;
    const std::optional<store::Film> film = catalog_.find_film(title.film_key());
    return store::Date(std::chrono::milliseconds(film ? film->identity.version : 0));
  }

  // An access node that has restarted or stopped names none of its grants, but the title's servers
  // have witnessed each admission.
  Word word_of_servers(const Title& title) {
    const auto [now, remade] = store::read_store_dates(store_);
    const UnstoredGrants unstored{.now = now,
                                  .store_made = remade.value_or(store::Date{}),
                                  .listed = first_listed(title),
                                  .retired = title.retired ? store::Date(title.retired_at) : now};
    std::vector<cluster::Node> servers;
    for (const ServerId id : directory_.holders(title.id)) {
      if (const auto listed = directory_.servers.find(id); listed != directory_.servers.end()) {
        servers.push_back({.name = {cluster::Role::kServer, raw(id)}, .address = listed->second});
      }
    }
    std::vector<store::ScreensGrant> held;
    Duration longest_memory{};
    for (const Json& answer : ask(servers, title, title.id)) {
      collect_grants(answer, held);
      longest_memory = std::max(longest_memory, to_duration(answer.value("witness_for_s", 0.0)));
    }
    std::erase_if(held, [&](const auto& one) { return !unstored.may_include(one.grant); });
    if (const auto absent = subscribers_.find_viewer_among(held, title)) {
      return {may_come_back(*absent)};
    }
    const std::optional<store::Date> until = unstored.in_doubt_until(longest_memory);
    if (!until) return {};
    return {fmt::format("none of its servers has run for long enough to know who was admitted to "
                        "it, and such a "
                        "viewer may come back for another {} min",
                        std::chrono::ceil<std::chrono::minutes>(*until - now).count()),
            *until - now};
  }

  store::StoreConfig store_;
  const cluster::AdminClient admin_;
  store::Catalog& catalog_;
  const Directory& directory_;
  store::Subscribers& subscribers_;
  std::vector<cluster::Node> access_nodes_;
};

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
  store::Catalog catalog(cluster::store_config(cluster_));
  const Directory directory = catalog.read();
  std::erase_if(viewers_, [&](const auto& each) { return directory.find(each.first) == nullptr; });
  store::Subscribers subscribers(cluster::store_config(cluster_));
  Witnesses witnesses(cluster_, catalog, directory, subscribers);
  if (!witnesses.about(title).reason_to_keep.empty()) return true;
  const auto found = subscribers.find_viewers({&title}, viewers_[title.id]);
  if (found.empty()) return false;
  viewers_[title.id] = found.at(title.id);
  return true;
}

Purge purge(const cluster::Cluster& cluster, const std::optional<std::string>& name, bool force) {
  store::Catalog catalog(cluster::store_config(cluster));
  const Directory directory = catalog.read();
  store::Subscribers subscribers(cluster::store_config(cluster));
  std::optional<Witnesses> witnesses;
  if (!force) witnesses.emplace(cluster, catalog, directory, subscribers);
  Purge done;
  const auto keep = [&](const Title& title, const std::string& reason) {
    done.refusals.push_back(
        fmt::format("'{}' is kept: {}; --force goes ahead", title.name, reason));
  };
  std::vector<const Title*> unwatched;
  for (const Title* title : find_retired(directory, name)) {
    const std::string reason = witnesses ? witnesses->await_reason_to_keep(*title) : "";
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
