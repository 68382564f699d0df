#include "operate/cluster/credentials.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>

#include <fstream>

#include "base/os/descriptor.h"
#include "base/os/durable.h"

namespace kvod::cluster {

bool make_keys(const Cluster& cluster) {
  if (std::filesystem::exists(cluster.keys)) return false;
  os::make_folders_durably(cluster.keys.parent_path());
  auth::Keys::generate().save(cluster.keys);
  os::sync_with_name(cluster.keys);
  return true;
}

void replace_keys(const Cluster& cluster, const auth::Keys& keys) {
  const std::filesystem::path file = std::filesystem::canonical(cluster.keys);
  const std::string action = "replace " + file.string();
  struct stat was{};
  os::checked(::stat(file.c_str(), &was), action);
  std::ifstream earlier(file, std::ios::binary);
  const std::string text = keys.to_text({std::istreambuf_iterator<char>(earlier), {}});

  std::string draft = file.string() + ".XXXXXX";
  const os::Descriptor out(os::checked(::mkstemp(draft.data()), action));
  const absl::Cleanup remove_draft = [&] { ::unlink(draft.c_str()); };
  if (os::checked(::write(out.get(), text.data(), text.size()), action) != std::ssize(text)) {
    throw Error("cannot {}: the disk is full", action);
  }
  os::checked(::fchown(out.get(), was.st_uid, was.st_gid), action);
  os::checked(::fchmod(out.get(), was.st_mode & ALLPERMS), action);
  os::move_durably(draft, file);
}

auth::Keys load_keys(const Cluster& cluster) {
  if (!std::filesystem::exists(cluster.keys)) {
    throw Error("there is no {}: copy the cluster's keys there, or make its first with `kvod keys`",
                cluster.keys.string());
  }
  return auth::Keys::load(cluster.keys);
}

store::StoreConfig store_config(const Cluster& cluster) {
  store::StoreConfig config{.secret = load_keys(cluster).derive("store"), .keep = cluster.keep};
  for (const Node& member : cluster.all(Role::kStore)) config.members.push_back(member.address);
  return config;
}

store::StoreConfig store_config(const Cluster& cluster, const Node& self) {
  store::StoreConfig config = store_config(cluster);
  config.source_ip = self.address.ip;
  return config;
}

}  // namespace kvod::cluster
