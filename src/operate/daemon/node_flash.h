#pragma once

#include "operate/daemon/shell.h"
#include "service/access/access_node.h"
#include "service/flash/folder/folder_drive.h"
#include "service/flash/pool/pool.h"

namespace kvod::daemon {

// The drive of an access node that has one, and its part in the cluster's viewing counts.
class NodeFlash {
 public:
  explicit NodeFlash(Shell& shell);

  flash::Config config();
  // From now on the node follows the cluster's ranking. It must last as long as the loop runs.
  void steer(access::AccessNode& node);
  Json describe(const flash::Status& status) const;

 private:
  Shell& shell_;
  double stream_bytes_;
  flash::FolderDrive drive_;
  std::optional<flash::Pool> pool_;
};

}  // namespace kvod::daemon
