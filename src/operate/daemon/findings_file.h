#pragma once

#include "service/access/access_node.h"
#include "service/store/catalog/directory_file.h"

namespace kvod::daemon {

// Keeps an access node's measured limits in its folder, for its next process. A node that has found
// none writes nothing.
class FindingsFile {
 public:
  explicit FindingsFile(const std::filesystem::path& folder);

  const access::Findings& kept() const { return kept_; }
  // To be called often. It writes seldom, and on another thread.
  void keep(Time now, const access::Findings& findings);

 private:
  store::DirectoryFile file_;
  access::Findings kept_;
  Time rests_until_;
};

}  // namespace kvod::daemon
