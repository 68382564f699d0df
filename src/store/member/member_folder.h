#pragma once

#include <filesystem>

#include "store/store_config.h"

namespace kvod::store {

// All that one member keeps on disk.
class MemberFolder {
 public:
  // Makes it private and writes the credentials. Throws Error if it is another member's.
  MemberFolder(std::filesystem::path root, const StoreConfig& config, std::size_t index);

  std::filesystem::path data() const { return root_ / "etcd"; }
  std::filesystem::path damaged_data() const { return root_ / "etcd.damaged"; }
  std::filesystem::path certificate() const { return root_ / "certificate.pem"; }
  std::filesystem::path key() const { return root_ / "key.pem"; }

 private:
  std::filesystem::path root_;
};

}  // namespace kvod::store
