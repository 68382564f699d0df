#pragma once

#include <sys/types.h>

#include <optional>

#include "store/member/member_folder.h"

namespace kvod::store {

// etcd, as a child in this process group, so that what pauses the guard pauses it too. It is
// stopped when this object goes, and killed if this thread ends first.
class EtcdProcess {
 public:
  // With no data, it either founds a new store or learns of the store from the other members.
  enum class Start : std::uint8_t { kFound, kJoin };

  EtcdProcess(const StoreConfig& config, std::size_t index, const MemberFolder& folder,
              Start start);
  EtcdProcess(const EtcdProcess&) = delete;
  ~EtcdProcess();

  bool running();
  // It gave up by itself, rather than being killed. Throws Error if there is no etcd to run.
  bool failed() const;

 private:
  pid_t pid_;
  std::optional<int> status_;
};

}  // namespace kvod::store
