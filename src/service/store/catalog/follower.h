#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/core/directory.h"
#include "base/core/trouble.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Keeps a daemon's Directory equal to the store's. The directory is touched only in tasks given
// to `post`, and stays as it was while the store is out of reach. Destroy it on that thread.
//
// A store that has been made anew lacks titles that were never purged, and one that was restored
// may have older versions. What the node remembers stays in the directory,
// so that viewers play on, and is offered to the store for its restore.
class Follower {
 public:
  // A node keeps the directory in its folder, and starts from that if the store does not answer.
  struct Node {
    std::string name;
    std::filesystem::path folder;
    bool makes_folder = true;  // not a server, whose folder is missing while its disk is away
  };

  // Takes the titles that have been put or purged.
  using Changed = std::function<void(Time, const std::vector<TitleId>&)>;

  // `changed` is called after the first whole reading, even of an empty store, and after every
  // change from then on. A Title's address stays the same until the title is erased.
  Follower(const StoreConfig& config, Directory& directory, Post post, Changed changed,
           const std::optional<Node>& node = {});
  ~Follower();

  Troubles troubles() const;

 private:
  class Reader;
  std::unique_ptr<Reader> reader_;
};

}  // namespace kvod::store
