#pragma once

#include <optional>

#include "base/io/loop.h"
#include "film/media/generated.h"
#include "operate/cluster/cluster.h"
#include "operate/daemon/service.h"
#include "service/store/catalog/follower.h"

namespace kvod::daemon {

// The directory that a node's logic reads: the store's titles and nodes, and the generated films.
// For its first half minute it has the cluster file's nodes too, so that nodes that start together
// agree at once on where each film belongs. A node whose entry lapses stays as long again: a store
// leader that wakes from a pause revokes the leases of healthy nodes, which then enrol anew.
class LiveDirectory {
 public:
  LiveDirectory(io::Loop& loop, const cluster::Cluster& cluster);

  // Takes the titles that have been put or erased.
  using Changed = std::function<void(const std::vector<TitleId>&)>;

  // `changed` is called after the store's first answer or, failing that, once the node's own copy
  // has been read, and after each change.
  void follow(const store::StoreConfig& store, Changed changed,
              const std::optional<store::Follower::Node>& node = {});
  // A node may be cut from the store alone. It then stays for as long as it is heard, and an
  // access node of the cluster file comes back when it is heard again.
  void keep_what_is_heard_by(const Service& service) { service_ = &service; }
  Troubles troubles() const { return follower_ ? follower_->troubles() : Troubles(); }

  const Directory& get() const { return directory_; }
  const Directory& stored() const { return stored_; }  // only what the store lists, or should
  const media::GeneratedCatalog& generated() const { return generated_; }
  bool has_read_store() const { return has_read_store_; }

 private:
  void stop_expecting(Time now);
  void take_back_peers(Time now);
  void merge(const std::vector<TitleId>& titles = {});

  io::Loop& loop_;
  double stream_kbps_;
  media::GeneratedCatalog generated_;
  Directory in_file_;
  Directory expected_;
  Directory stored_;
  Directory directory_;
  bool has_read_store_ = false;
  Changed changed_;
  const Service* service_ = nullptr;
  io::Timer stop_expecting_;
  io::Timer take_back_;
  std::optional<store::Follower> follower_;
};

}  // namespace kvod::daemon
