#include "operate/upkeep/site_loss.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "base/core/error.h"
#include "base/core/failure_domains.h"
#include "film/capture/orders.h"
#include "operate/cluster/credentials.h"
#include "operate/upkeep/stranded_streams.h"
#include "service/store/catalog/catalog.h"

namespace kvod::upkeep {
namespace {

using cluster::Node;
using cluster::NodeName;
using cluster::Role;
using Json = nlohmann::json;

std::string of_hub(const std::string& hub) {
  return hub.empty() ? "" : fmt::format(" of hub \"{}\"", hub);
}

// One site's loss, on top of whatever is down already.
class Loss {
 public:
  Loss(const cluster::Cluster& cluster, const Json& nodes, std::string site)
      : cluster_(cluster), site_(std::move(site)) {
    for (const Json& node : nodes) statuses_[node.at("node").get<std::string>()] = &node;
  }

  std::vector<std::string> harms(const Holdings& holdings) && {
    check_store();
    check_servers(holdings.directory);
    check_hubs();
    check_spares();
    if (!holdings.trouble.empty()) harms_.push_back(holdings.trouble);
    check_films(holdings.directory);
    for (const Holdings::Recording& recording : holdings.recordings) check_recording(recording);
    return std::move(harms_);
  }

  // Groups of the store that would have no majority.
  std::vector<std::uint32_t> halted_groups() const {
    std::map<std::uint32_t, int> margins;
    for (const Node& member : cluster_.all(Role::kStore)) {
      margins[member.group] += is_left(member) ? 1 : -1;
    }
    std::vector<std::uint32_t> halted;
    for (const auto& [group, margin] : margins) {
      if (margin <= 0) halted.push_back(group);
    }
    return halted;
  }

 private:
  const Json& status_of(const Node& node) const { return *statuses_.at(node.name.to_string()); }
  double figure(const Node& node, const char* where) const {
    return status_of(node).value(Json::json_pointer(where), 0.0);
  }
  bool is_lost(const Node& node) const { return !site_.empty() && node.site == site_; }

  // A server or an access node that has a fault still carries what its figures say.
  bool works(const Node& node) const {
    const Json& status = status_of(node);
    if (node.name.role != Role::kServer && node.name.role != Role::kAccess) {
      return status.at("healthy");
    }
    const int links = status.value("nodes_up", 0) + status.value("servers_up", 0);
    return links > 0 && !status.value("draining", false);
  }
  bool is_left(const Node& node) const { return !is_lost(node) && works(node); }

  std::size_t count_left(Role role, const std::vector<std::uint32_t>& ids) const {
    return std::ranges::count_if(ids, [&](std::uint32_t id) {
      const auto node = std::ranges::find(cluster_.nodes, NodeName{role, id}, &Node::name);
      return node != cluster_.nodes.end() && is_left(*node);
    });
  }

  std::set<std::string> hubs_struck(Role role) const {
    std::set<std::string> hubs;
    for (const Node& node : cluster_.all(role)) {
      if (is_lost(node)) hubs.insert(node.hub);
    }
    return hubs;
  }

  void check_store() {
    const std::vector<std::uint32_t> halted = halted_groups();
    if (halted.empty()) return;
    const bool has_one_group =
        std::ranges::all_of(cluster_.nodes, [](const Node& node) { return node.group == 0; });
    harms_.push_back(
        fmt::format("the store would have no majority{}",
                    has_one_group ? "" : fmt::format(" in group {}", fmt::join(halted, ", "))));
  }

  void check_servers(const Directory& directory) {
    if (hubs_struck(Role::kServer).empty()) return;
    std::set<std::string> sites;
    std::map<ServerId, double> lost;
    std::map<ServerId, double> rooms;
    double streams = 0;
    double room = 0;
    for (const Node& server : cluster_.all(Role::kServer)) {
      if (!server.site.empty()) sites.insert(server.site);
      const ServerId id{server.name.id};
      if (is_lost(server)) streams += lost[id] = figure(server, "/load/lasting");
      if (is_left(server)) room += rooms[id] = std::max(0.0, figure(server, "/load/for_guests"));
    }
    if (sites.size() < FailureDomains::kFewestSites) {
      harms_.push_back(fmt::format(
          "room is kept for one machine only, since the servers are in {} of the {} sites that it "
          "takes",
          sites.size(), FailureDomains::kFewestSites));
    } else if (!cluster_.site_room) {
      harms_.emplace_back("room is kept for one machine only, since site_room is off");
    } else if (streams > room) {
      harms_.push_back(fmt::format(
          "its servers carry {:.0f} streams, and the others have room for {:.0f}", streams, room));
    } else if (const double stranded = stranded_streams(directory, lost, rooms); stranded >= 1) {
      harms_.push_back(fmt::format(
          "the servers that have its films lack room for {:.0f} of its streams", stranded));
    }
  }

  void check_hubs() {
    for (const std::string& hub : hubs_struck(Role::kAccess)) {
      double streams = 0;
      std::optional<double> room;
      for (const Node& node : cluster_.all(Role::kAccess)) {
        if (node.hub != hub) continue;
        if (is_lost(node)) streams += figure(node, "/policy/exposure");
        if (!is_left(node)) continue;
        const double lasting =
            figure(node, "/policy/reserved_streams") - figure(node, "/policy/starting_streams");
        room = room.value_or(0) + std::max(0.0, figure(node, "/capacity") - lasting);
      }
      if (!room) {
        harms_.push_back(fmt::format("no access node{} works elsewhere", of_hub(hub)));
      } else if (streams > *room) {
        harms_.push_back(fmt::format(
            "its access nodes{} would pass on {:.0f} streams, and the others have room for {:.0f}",
            of_hub(hub), streams, *room));
      }
    }
  }

  // A gateway that names no hub serves the viewers of any.
  void check_spares() {
    for (const Role role : {Role::kGateway, Role::kRelay, Role::kRecorder, Role::kApi}) {
      for (const std::string& hub : hubs_struck(role)) {
        const auto stands_in = [&](const Node& node) {
          return is_left(node) && (node.hub == hub || node.hub.empty());
        };
        if (std::ranges::any_of(cluster_.all(role), stands_in)) continue;
        harms_.push_back(
            fmt::format("no {}{} works elsewhere", cluster::facts_of(role).name, of_hub(hub)));
      }
    }
  }

  // A film that no server has is not this site's to lose. A retired one may still be watched.
  void check_films(const Directory& directory) {
    std::vector<std::string> names;
    for (const auto& [id, title] : directory.titles()) {
      if (title.is_rendition()) continue;
      const auto would_go = [&](TitleId asset) {
        std::vector<std::uint32_t> holders;
        for (const ServerId server : directory.copies_of(asset)) holders.push_back(raw(server));
        return !holders.empty() && count_left(Role::kServer, holders) == 0;
      };
      if (std::ranges::any_of(title.assets_of_edition(), would_go)) names.push_back(title.name);
    }
    if (names.empty()) return;
    harms_.push_back(fmt::format("no server elsewhere has \"{}\" ({} such films)",
                                 std::ranges::min(names), names.size()));
  }

  void check_recording(const Holdings::Recording& recording) {
    const auto& [name, recorders, voters] = recording;
    if (!voters.empty() && 2 * count_left(Role::kServer, voters) <= voters.size()) {
      harms_.push_back(fmt::format("too few servers could vote on \"{}\"", name));
    }
    if (!recorders.empty() && count_left(Role::kRecorder, recorders) == 0) {
      harms_.push_back(fmt::format("no recorder elsewhere listens to \"{}\"", name));
    }
  }

  const cluster::Cluster& cluster_;
  std::string site_;  // empty: none is lost
  std::map<std::string, const Json*> statuses_;
  std::vector<std::string> harms_;
};

std::set<std::string> sites_of(const cluster::Cluster& cluster) {
  std::set<std::string> sites;
  for (const Node& node : cluster.nodes) {
    if (!node.site.empty()) sites.insert(node.site);
  }
  return sites;
}

Holdings read_holdings(const cluster::Cluster& cluster) try {
  const store::StoreConfig store = cluster::store_config(cluster);
  Holdings holdings{.directory = store::Catalog(store).read()};
  const auto give_up = [](const std::string& why) { throw Error("{}", why); };
  for (const capture::Order& order :
       capture::Orders(store).read(capture::Orders::Which::kUnfinished, give_up)) {
    if (order.stopped() || capture::is_called_off(order)) continue;
    Holdings::Recording& recording = holdings.recordings.emplace_back(order.name());
    for (const auto& feed : order.feeds()) recording.recorders.push_back(feed.recorder());
    recording.voters.assign(order.voters().begin(), order.voters().end());
  }
  return holdings;
} catch (const Error& error) {
  return {.trouble = fmt::format("its films and recordings are not known: {}", error.what())};
}

}  // namespace

Json judge_sites(const cluster::Cluster& cluster, const Json& nodes, const Holdings& holdings) {
  Json sites = Json::array();
  for (const std::string& site : sites_of(cluster)) {
    const std::vector<std::string> harms = Loss(cluster, nodes, site).harms(holdings);
    sites.push_back({{"name", site},
                     {"could_be_lost", harms.empty()},
                     {"why", fmt::format("{}", fmt::join(harms, "; "))}});
  }
  return sites;
}

// A store with no majority would only be waited for, and every site's verdict names it anyway.
Json judge_sites(const cluster::Cluster& cluster, const Json& nodes) {
  const bool asks = !sites_of(cluster).empty() && Loss(cluster, nodes, "").halted_groups().empty();
  return judge_sites(cluster, nodes, asks ? read_holdings(cluster) : Holdings{});
}

std::string sites_text(const Json& sites) {
  std::string text;
  for (const Json& site : sites) {
    text += fmt::format("site {} {}{}\n", site["name"].dump(),
                        site["could_be_lost"] ? "could be lost now" : "could not be lost now: ",
                        site["why"].get<std::string>());
  }
  return text;
}

}  // namespace kvod::upkeep
