#include "operate/cluster/credentials.h"

#include <algorithm>
#include <fstream>

#include "base/core/error.h"
#include "base/os/durable.h"
#include "service/store/known_groups.h"

namespace kvod::cluster {

bool make_keys(const Cluster& cluster) {
  if (std::filesystem::exists(cluster.keys)) return false;
  os::make_folders_durably(cluster.keys.parent_path());
  auth::Keys::generate().save(cluster.keys);
  os::sync_with_name(cluster.keys);
  return true;
}

void replace_keys(const Cluster& cluster, const auth::Keys& keys) {
  std::ifstream earlier(cluster.keys, std::ios::binary);
  os::rewrite_durably(cluster.keys, keys.to_text({std::istreambuf_iterator<char>(earlier), {}}));
}

auth::Keys load_keys(const Cluster& cluster) {
  if (!std::filesystem::exists(cluster.keys)) {
    throw Error("there is no {}: copy the cluster's keys there, or make its first with `kvod keys`",
                cluster.keys.string());
  }
  return auth::Keys::load(cluster.keys);
}

store::StoreConfig store_config(const Cluster& cluster) {
  std::vector<store::KnownGroups::Group> groups(1);
  for (const Node& member : cluster.all(Role::kStore)) {
    groups.resize(std::max<std::size_t>(groups.size(), member.group + 1));
    groups[member.group].ids.push_back(member.name.id);
    groups[member.group].members.push_back(member.address);
  }
  const auto known = std::make_shared<store::KnownGroups>();
  known->hear(groups);
  return {.members = groups[0].members,
          .secret = load_keys(cluster).derive("store"),
          .keep = cluster.keep,
          .latest_move = groups[0].latest_move,
          .latest_revision = groups[0].latest_revision,
          .ids = groups[0].ids,
          .known = known};
}

store::StoreConfig store_config(const Cluster& cluster, const Node& self) {
  store::StoreConfig config = store_config(cluster);
  config.source_ip = self.address.ip;
  return config;
}

std::size_t place_in_group(const Cluster& cluster, const Node& member) {
  return std::ranges::count_if(cluster.all(Role::kStore), [&](const Node& other) {
    return other.group == member.group && other.name < member.name;
  });
}

}  // namespace kvod::cluster
