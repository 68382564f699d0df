#pragma once

#include <sys/types.h>

#include <optional>

#include "service/store/member/member_folder.h"

namespace kvod::store {

// etcd, as a child in this process group, so that what pauses the guard pauses it too. It is
// stopped when this object goes, and killed if this thread ends first.
class EtcdProcess {
 public:
  // With no data, and given `founding`, it makes a new store with those that are given the same.
  // The store's id follows from that number.
  EtcdProcess(const StoreConfig& config, std::size_t index, const MemberFolder& folder,
              std::optional<std::uint64_t> founding = {});
  EtcdProcess(const EtcdProcess&) = delete;
  ~EtcdProcess();

  // Returns false if it has been killed, and so answers nobody, but a disk that hangs holds it.
  bool stop();
  bool running();
  // It gave up by itself, rather than being killed.
  bool failed() const;

 private:
  pid_t pid_;
  std::optional<int> status_;
};

// Throws Error unless the etcd on PATH is of a release that the store has been tested with. The
// guard reads and writes etcd's files, and a later etcd would change them for good.
void check_etcd_version();

// How etcd spells an address, on its command line and in its data.
std::string url(Address address);

}  // namespace kvod::store
