#include <toml++/toml.h>

#include <sstream>

#include "base/os/durable.h"
#include "base/os/replace_file.h"
#include "operate/cluster/cluster.h"
#include "operate/cluster/service_groups.h"

namespace kvod::cluster {
namespace {

namespace fs = std::filesystem;

// Relative where it can be, so that the cluster's folder can be moved or copied.
std::string path_text(const Cluster& cluster, const fs::path& path) {
  const fs::path relative = path.lexically_relative(cluster.file.parent_path());
  return relative.empty() || *relative.begin() == ".." ? path : relative;
}

toml::table to_toml(const Budgets& budgets) {
  toml::table table{{"bitrate_kbps", budgets.bitrate_kbps},
                    {"server_streams", budgets.server_streams},
                    {"access_streams", budgets.access_streams},
                    {"synch_buffer_s", budgets.synch_buffer_s},
                    {"box_buffer_s", budgets.box_buffer_s}};
  if (budgets.max_bitrate_kbps) table.insert("max_bitrate_kbps", *budgets.max_bitrate_kbps);
  return table;
}

toml::table to_toml(const Hop& hop) {
  return toml::table{{"first_group", hop.first_group.to_string()},
                     {"groups_per_node", hop.groups_per_node},
                     {"interface", hop.interface},
                     {"ttl", hop.ttl},
                     {"dscp", hop.dscp}};
}

toml::table to_toml(const GeneratedCatalog& catalog) {
  toml::table table{{"seed", static_cast<std::int64_t>(catalog.seed)},
                    {"titles", catalog.titles},
                    {"length_s", toml::array{catalog.shortest_s, catalog.longest_s}},
                    {"fps", catalog.fps}};
  toml::array copies;
  copies.insert(copies.end(), catalog.copies.begin(), catalog.copies.end());
  if (!copies.empty()) table.insert("copies", copies);
  toml::array rates;
  rates.insert(rates.end(), catalog.rates.begin(), catalog.rates.end());
  if (!rates.empty()) table.insert("rates", rates);
  if (catalog.borrow_s > 0) table.insert("borrow_s", catalog.borrow_s);
  return table;
}

toml::table to_toml(const line::Impairment& line) {
  return toml::table{{"loss", line.loss},
                     {"burst", line.burst},
                     {"shared_loss", line.shared_loss},
                     {"delay_ms", line.delay_ms},
                     {"jitter_ms", line.jitter_ms},
                     {"reorder", line.reorder},
                     {"duplicate", line.duplicate},
                     {"join_ms", line.join_ms},
                     {"leave_ms", line.leave_ms},
                     {"queue_kb", line.queue_kb},
                     {"multicast", line.multicast}};
}

toml::table to_toml(const Cluster& cluster) {
  toml::table root{{"keys", path_text(cluster, cluster.keys)},
                   {"nap_ms", cluster.nap_ms},
                   {"reserve_buffer", cluster.reserve_buffer},
                   {"gro", cluster.gro},
                   {"gone_after_s", cluster.gone_after_s},
                   {"budgets", to_toml(cluster.budgets)},
                   {"core", to_toml(cluster.core)},
                   {"plant", to_toml(cluster.plant)}};
  if (cluster.lanes) root.insert("lanes", *cluster.lanes);
  if (cluster.receive_workers) root.insert("receive_workers", *cluster.receive_workers);
  if (!cluster.site_room) root.insert("site_room", false);
  if (!cluster.time_zone.empty()) root.insert("time_zone", cluster.time_zone);
  if (cluster.keep != store::Retention{}) {
    root.insert("keep", toml::table{{"records_days", cluster.keep.records_days},
                                    {"positions_days", cluster.keep.positions_days}});
  }
  if (!cluster.service_groups.empty()) {
    root.insert("service_group", write_service_groups(cluster.service_groups));
  }
  if (cluster.generated.titles > 0) root.insert("generated", to_toml(cluster.generated));
  if (const auto& emulation = cluster.emulation) {
    root.insert("emulation", toml::table{{"seed", static_cast<std::int64_t>(emulation->seed)},
                                         {"core", to_toml(emulation->core)},
                                         {"plant", to_toml(emulation->plant)}});
  }
  for (const Node& node : cluster.nodes) {
    toml::node& list = root.emplace<toml::array>(facts_of(node.name.role).name).first->second;
    toml::table entry{{"id", node.name.id},
                      {"address", node.address.to_string()},
                      {"folder", path_text(cluster, node.folder)}};
    if (node.group != 0) entry.insert("group", node.group);
    if (!node.hub.empty()) entry.insert("hub", node.hub);
    if (node.rtsp_udp) entry.insert("rtsp_udp", true);
    if (node.clear_tokens) entry.insert("clear_tokens", true);
    if (!node.public_url.empty()) entry.insert("public_url", node.public_url);
    if (!node.site.empty()) entry.insert("site", node.site);
    if (node.streams) entry.insert("streams", *node.streams);
    if (const auto& flash = node.flash) {
      const fs::path within = flash->folder.lexically_relative(node.folder);
      entry.insert(
          "flash",
          toml::table{{"folder", (*within.begin() == ".." ? flash->folder : within).string()},
                      {"size_gb", flash->size_gb}});
    }
    if (!node.certificate.empty()) {
      entry.insert("certificate", path_text(cluster, node.certificate));
      entry.insert("private_key", path_text(cluster, node.private_key));
    }
    toml::array inbox;
    for (const fs::path& folder : node.inbox) inbox.push_back(path_text(cluster, folder));
    if (!inbox.empty()) entry.insert("inbox", inbox);
    list.as_array()->push_back(std::move(entry));
  }
  return root;
}

}  // namespace

void save(const Cluster& cluster) {
  os::make_folders_durably(cluster.file.parent_path());
  std::ostringstream text;
  text << to_toml(cluster) << '\n';
  os::replace_file(cluster.file, text.str());
  os::sync_with_name(cluster.file);
}

}  // namespace kvod::cluster
