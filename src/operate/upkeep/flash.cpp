#include "operate/upkeep/flash.h"

#include "base/core/error.h"
#include "operate/cluster/admin_client.h"
#include "operate/cluster/credentials.h"
#include "operate/cluster/generated.h"
#include "operate/upkeep/survey.h"
#include "service/flash/folder/track_folder.h"
#include "service/flash/pool/stored_popularity.h"
#include "service/flash/stock.h"
#include "service/store/catalog/catalog.h"

namespace kvod::upkeep {
namespace {

using Json = nlohmann::json;

constexpr Duration kStorePatience = std::chrono::seconds(10);

std::vector<cluster::Node> nodes_with_flash(const cluster::Cluster& cluster) {
  std::vector<cluster::Node> nodes = cluster.all(cluster::Role::kAccess);
  std::erase_if(nodes, [](const cluster::Node& node) { return !node.flash; });
  if (nodes.empty()) throw Error("no access node in {} has flash", cluster.file.string());
  return nodes;
}

Directory whole_catalog(const cluster::Cluster& cluster) {
  const Directory stored = store::Catalog(cluster::store_config(cluster)).read();
  Directory directory = stored;
  for (auto [id, title] : stored.titles()) {
    title.count_in_streams_of(cluster.budgets.bitrate_kbps);
    directory.put(title);
  }
  const media::GeneratedCatalog generated(cluster::generated_spec(cluster));
  for (const Title& title : generated.titles()) directory.put(title);
  return directory;
}

Title title_named(const cluster::Cluster& cluster, const std::string& name) {
  const Directory directory = whole_catalog(cluster);
  const Title* title = directory.find(name);
  if (title == nullptr) throw Error("there is no title \"{}\"", name);
  return *title;
}

void amend_popularity(const cluster::Cluster& cluster,
                      const std::function<void(flash::Popularity&)>& change) {
  flash::StoredPopularity(cluster::store_config(cluster), kStorePatience).amend(change);
}

}  // namespace

void require_flash(const cluster::Cluster& cluster) { nodes_with_flash(cluster); }

void set_pinned(const cluster::Cluster& cluster, const std::string& name, bool pinned) {
  require_flash(cluster);
  const TitleId id = title_named(cluster, name).viewings_id();
  amend_popularity(cluster,
                   [&](flash::Popularity& popularity) { popularity.set_pinned(id, pinned); });
}

void expect_rank(const cluster::Cluster& cluster, const std::string& name, std::uint32_t rank) {
  require_flash(cluster);
  expect_rank(cluster, title_named(cluster, name), rank);
}

void expect_rank(const cluster::Cluster& cluster, const Title& title, std::uint32_t rank) {
  const Seconds today = to_seconds(std::chrono::system_clock::now().time_since_epoch());
  amend_popularity(cluster,
                   [&](flash::Popularity& popularity) { popularity.expect(title, rank, today); });
}

Json flash_titles(const cluster::Cluster& cluster) {
  const std::vector<cluster::Node> nodes = nodes_with_flash(cluster);
  const Directory directory = whole_catalog(cluster);
  const auto popularity =
      flash::StoredPopularity(cluster::store_config(cluster), kStorePatience).read();
  const cluster::AdminClient admin(cluster::load_keys(cluster));
  std::map<std::string, std::vector<std::string>> holders;  // by the track's file name
  Json unanswered = Json::array();
  for (const Json& node :
       ask_all(nodes, [&](const cluster::Node& node) { return admin.get(node, "/flash"); })) {
    if (node.contains("trouble")) unanswered.push_back(node["trouble"]);
    for (const Json& file : node.value("tracks", Json::array())) {
      holders[file].push_back(node["node"]);
    }
  }

  double largest = 0;
  for (const cluster::Node& node : nodes) largest = std::max(largest, node.flash->bytes());
  const flash::Ranking ranking = popularity->rank(directory);
  const flash::Ranking best = flash::best_contents(
      ranking,
      from_stream_seconds(largest /
                          flash::stored_bytes_per_s(bytes_per_s(cluster.budgets.bitrate_kbps))),
      directory);
  const std::set<flash::TrackId> due(best.begin(), best.end());
  // A node has a title once it has its renditions too.
  const auto holders_of = [&](const Title& title, Track track) {
    std::vector<std::string> whole = holders[flash::file_name({title.id, track})];
    for (const Variant& variant : title.variants) {
      const std::vector<std::string>& own = holders[flash::file_name({variant.id, track})];
      std::erase_if(whole, [&](const auto& node) { return std::ranges::count(own, node) == 0; });
    }
    return whole;
  };
  Json titles = Json::array();
  for (const flash::TrackId id : ranking) {
    const Title& title = *directory.find(id.title);
    if (title.is_rendition()) continue;
    const bool pinned = popularity->pinned.contains(title.viewings_id());
    const std::vector<std::string> on = holders_of(title, Track::kPlay);
    if (id.track != Track::kPlay || (on.empty() && !pinned && !due.contains(id))) continue;
    const auto counts = popularity->tracks.find({title.viewings_id(), Track::kPlay});
    const auto forecast = popularity->forecasts.find(title.viewings_id());
    const bool is_expected = forecast != popularity->forecasts.end();
    titles.push_back({{"name", title.name},
                      {"pinned", pinned},
                      {"expected_rank", is_expected ? Json(forecast->second.rank) : Json()},
                      {"viewings", counts == popularity->tracks.end() ? 0 : counts->second.lasting},
                      {"nodes", on},
                      {"scan_track_nodes", holders_of(title, Track::kScan)}});
  }
  return {{"titles", titles}, {"nodes_with_flash", nodes.size()}, {"unanswered", unanswered}};
}

std::string flash_text(const Json& titles) {
  constexpr std::string_view kRow = "{:>8}  {:6}  {:>9}  {:>10}  {}\n";
  std::string text = fmt::format(kRow, "VIEWINGS", "PINNED", "NODES", "SCAN TRACK", "NAME");
  const auto of_all = [&](const Json& nodes) {
    return fmt::format("{} of {}", nodes.size(), titles["nodes_with_flash"].dump());
  };
  for (const Json& title : titles["titles"]) {
    text += fmt::format(kRow, fmt::format("{:.1f}", title["viewings"].get<double>()),
                        title["pinned"] ? "yes" : "", of_all(title["nodes"]),
                        of_all(title["scan_track_nodes"]), title["name"].get<std::string>());
  }
  for (const Json& reason : titles["unanswered"]) text += reason.get<std::string>() + '\n';
  return text;
}

}  // namespace kvod::upkeep
