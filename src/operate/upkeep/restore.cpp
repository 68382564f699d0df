#include "operate/upkeep/restore.h"

#include <algorithm>
#include <thread>

#include "base/core/inventory.h"
#include "film/capture/orders.h"
#include "film/media/asset_folder.h"
#include "film/replication/peer.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/survey.h"
#include "operate/upkeep/upgrade.h"
#include "service/store/backup/offers.h"
#include "service/store/catalog/attached.h"
#include "service/store/catalog/catalog.h"
#include "service/store/format/keys.h"

namespace kvod::upkeep {
namespace {

using namespace std::chrono_literals;
using cluster::Node;
using cluster::Role;

constexpr Duration kTimeToEnrol = 7s;

std::optional<Directory> read_with_every_server(const cluster::Cluster& cluster) {
  store::Catalog catalog(cluster::store_config(cluster));
  const Time give_up = std::chrono::steady_clock::now() + kTimeToEnrol;
  while (catalog.read_servers().servers.size() < cluster.all(Role::kServer).size()) {
    if (std::chrono::steady_clock::now() > give_up) return std::nullopt;
    std::this_thread::sleep_for(200ms);
  }
  return catalog.read();
}

void hold_against_disks(const Directory& directory, Restoration& out) {
  for (const Title& title : directory.on_offer()) {
    if (directory.lacks_an_asset_of(title)) out.without_copies.push_back(title.name);
  }
  std::set<TitleId> unknown;
  for (const auto& [server, inventory] : directory.inventories) {
    for (const TitleId film : inventory->films) {
      if (directory.find(film) == nullptr && !directory.purged.contains(film)) unknown.insert(film);
    }
  }
  for (const TitleId film : unknown) out.without_keys.push_back(media::to_hex(film));
}

// Returns whether the store then has them all. They are sought under `edition`, which may be the
// title itself, or one whose poster it has taken.
bool bring_back_attachments(const Title& title, TitleId edition, store::Client& client,
                            const std::vector<replication::Peer*>& servers) {
  const auto is_whole = [&] {
    return store::is_all_of(title, store::read_attached(client, title.id));
  };
  const auto is_whole_with = [&](store::Entries attached) {
    attached[store::keys::poster(title.id)] = attached[store::keys::poster(edition)];
    store::put_back(client, title, attached);
    return is_whole();
  };
  return is_whole() || is_whole_with(store::read_attached(client, edition)) ||
         std::ranges::any_of(servers, [&](replication::Peer* server) {
           store::Entries attached;
           try {
             attached = store::decode_entries(server->attachments(edition));
           } catch (const Error&) {
             return false;
           }
           return is_whole_with(std::move(attached));
         });
}

// Returns the names of the titles on view that are still without some.
std::vector<std::string> bring_back_attachments(const cluster::Cluster& cluster,
                                                const std::function<bool(const Title&)>& may_lack) {
  const store::StoreConfig config = cluster::store_config(cluster);
  std::vector<std::string> without;
  Directory directory = store::Catalog(config).read();
  directory.servers.merge(cluster.directory().servers);  // which may not have enrolled yet
  replication::Peers peers(directory, cluster::load_keys(cluster));
  store::Client client(config, 15s);
  for (const auto& [id, title] : directory.titles()) {
    if (store::is_all_of(title, {}) || !may_lack(title)) continue;
    const auto mends = [&](const auto& other) {
      return other.second.viewings_id() == title.viewings_id() &&
             bring_back_attachments(title, other.first, client,
                                    peers[directory.rank_servers(other.first)]);
    };
    if (!std::ranges::any_of(directory.titles(), mends) && !title.retired) {
      without.push_back(title.name);
    }
  }
  std::ranges::sort(without);
  return without;
}

}  // namespace

Restoration restore(const cluster::Cluster& cluster,
                    const std::optional<std::filesystem::path>& file) {
  std::vector<std::string> running;
  std::vector<std::string> off;
  bool every_server_runs = true;
  const Json statuses = survey(cluster).at("nodes");
  for (const Node& node : cluster.streaming_nodes()) {
    const std::string name = node.name.to_string();
    const bool runs = std::ranges::any_of(statuses, [&](const Json& status) {
      return status.at("node") == name && status.contains("role");
    });
    (runs ? running : off).push_back(name);
    every_server_runs &= runs || node.name.role != Role::kServer;
  }

  const store::StoreConfig config = cluster::store_config(cluster);
  Restoration done;
  const auto review_orders = [&] {
    for (const capture::Order& order : capture::Orders(config).repeat_call_offs()) {
      (is_called_off(order) ? done.orders_called_off : done.orders_waiting).push_back(order.name());
    }
  };
  if (file) {
    capture::Orders orders(config);
    const auto amend_order = [&](std::string value) {
      if (const auto name = orders.repeat_call_off(value)) done.orders_called_off.push_back(*name);
      return value;
    };
    const auto last_step = [&](const store::CatalogChanges& changes) {
      store::Client client(config, 15s);
      store::note_that_a_node_is_awaited(client);
      review_orders();
      // The backup has the attachments of every other title.
      done.without_attachments = bring_back_attachments(cluster, [&](const Title& title) {
        return std::ranges::binary_search(changes.added, title.name) ||
               std::ranges::binary_search(changes.changed, title.name) ||
               std::ranges::binary_search(changes.retired, title.name);
      });
    };
    done.restored = store::restore(config, *file, running, last_step, amend_order);
  } else {
    done.restored = store::restore_from_nodes(config, running);
    review_orders();
    done.without_attachments = bring_back_attachments(cluster, [](const Title&) { return true; });
  }
  regain_level(cluster, statuses);
  std::ranges::copy(off, std::back_inserter(done.restored.unheard));
  if (!every_server_runs) return done;
  if (const auto directory = read_with_every_server(cluster)) hold_against_disks(*directory, done);
  return done;
}

}  // namespace kvod::upkeep
