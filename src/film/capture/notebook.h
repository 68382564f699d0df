#pragma once

#include <filesystem>

#include "film/capture/order.pb.h"
#include "protocol/auth/keys.h"

namespace kvod::capture {

// A sealed file of a recorder's orders, so that one that restarts while the store is away goes on
// recording. It is only a copy, and the store's word takes its place.
class Notebook {
 public:
  Notebook(const std::filesystem::path& folder, const auth::Keys& keys);

  Notes read() const;  // empty if the file is missing or damaged
  // For one thread. Throws if the disk fails.
  void keep(const Notes& notes);

 private:
  const std::filesystem::path path_;
  const KeyRing keys_;
  std::optional<std::string> kept_;
};

}  // namespace kvod::capture
