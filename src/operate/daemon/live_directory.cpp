#include "operate/daemon/live_directory.h"

#include "operate/cluster/generated.h"

namespace kvod::daemon {
namespace {

constexpr Duration kTimeToEnrol = std::chrono::seconds(30);
constexpr Duration kListenEvery = std::chrono::seconds(1);

// Returns whether one of the `listed` nodes has only now lost its entry.
template <typename Nodes>
bool expect_the_absent(const Nodes& listed, const Nodes& stored, Nodes& expected) {
  bool lost = false;
  for (const auto& node : listed) {
    if (stored.contains(node.first)) {
      expected.erase(node.first);
    } else {
      lost |= expected.insert(node).second;
    }
  }
  return lost;
}

}  // namespace

LiveDirectory::LiveDirectory(io::Loop& loop, const cluster::Cluster& cluster)
    : loop_(loop),
      stream_kbps_(cluster.budgets.bitrate_kbps),
      generated_(cluster::generated_spec(cluster)),
      in_file_(cluster.directory()),
      expected_(in_file_),
      directory_(expected_),
      stop_expecting_(loop, std::bind_front(&LiveDirectory::stop_expecting, this)),
      take_back_(loop, std::bind_front(&LiveDirectory::take_back_peers, this)) {
  for (const Title& title : generated_.titles()) directory_.put(title);
}

void LiveDirectory::follow(const store::StoreConfig& store, Changed changed,
                           const std::optional<store::Follower::Node>& node) {
  changed_ = std::move(changed);
  const auto on_change = [this](Time now, const std::vector<TitleId>& titles) {
    bool expecting = !std::exchange(has_read_store_, true);
    expecting |= expect_the_absent(directory_.servers, stored_.servers, expected_.servers);
    expecting |=
        expect_the_absent(directory_.access_nodes, stored_.access_nodes, expected_.access_nodes);
    if (expecting) stop_expecting_.set(now + kTimeToEnrol);
    merge(titles);
  };
  follower_.emplace(store, stored_, loop_.poster(), on_change, node);
}

void LiveDirectory::stop_expecting(Time now) {
  Directory kept;
  if (service_ != nullptr) {
    for (const auto& server : expected_.servers) {
      if (service_->hears(server.first)) kept.servers.insert(server);
    }
    for (const auto& peer : expected_.access_nodes) {
      if (service_->hears_peer(peer.first, now)) kept.access_nodes.insert(peer);
    }
  }
  if (!kept.servers.empty() || !kept.access_nodes.empty()) stop_expecting_.set(now + kTimeToEnrol);
  expected_ = std::move(kept);
  merge();
  if (service_ != nullptr) take_back_peers(now);
}

void LiveDirectory::take_back_peers(Time now) {
  bool has_taken = false;
  for (const auto& peer : in_file_.access_nodes) {
    if (directory_.access_nodes.contains(peer.first)) continue;
    take_back_.set(now + kListenEvery);
    has_taken |=
        service_->hears_peer(peer.first, now) && expected_.access_nodes.insert(peer).second;
  }
  if (!has_taken) return;
  stop_expecting_.set(now + kTimeToEnrol);
  merge();
}

void LiveDirectory::merge(const std::vector<TitleId>& titles) {
  directory_.level = stored_.level;
  directory_.servers = stored_.servers;
  directory_.servers.insert(expected_.servers.begin(), expected_.servers.end());
  directory_.learn_of_servers(stored_);
  directory_.access_nodes = stored_.access_nodes;
  directory_.access_nodes.insert(expected_.access_nodes.begin(), expected_.access_nodes.end());

  for (const TitleId id : titles) {
    if (stored_.purged.contains(id)) directory_.purged.insert(id);
    const Title* known = directory_.find(id);
    if (const Title* stored = stored_.find(id)) {
      Title title = *stored;
      title.count_in_streams_of(stream_kbps_);
      // A generated film is in the store while it is on the air.
      if (const Title* generated = generated_.find(id)) title.rate = generated->rate;
      if (known == nullptr || *known != title) directory_.put(title);
    } else if (generated_.find(id) == nullptr) {
      directory_.erase(id);
    }
  }
  changed_(titles);
}

}  // namespace kvod::daemon
