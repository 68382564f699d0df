#pragma once

#include <sched.h>

#include <thread>
#include <vector>

#include "real_store.h"

namespace kvod::store {

// A store on three machines, each with one member of every group. It moves the process into a
// network of its own, which needs root.
class Machines {
 public:
  // `groups` counts group 0. Unless `cores_each` is 0, each group for viewers is given so many of
  // this process's cores to itself.
  Machines(std::size_t groups, std::size_t cores_each);

  RealStore& store() { return store_; }

  void start_all();
  void start_first_group();  // and does not wait for it
  void kill(std::size_t machine);
  void pause(std::size_t machine);
  void wake(std::size_t machine);
  void cut(std::size_t machine) const;
  static void heal();
  // While the thread lives, the machine's etcds run only by short turns, as under a crowded host.
  std::jthread steal_from(std::size_t machine);

  std::size_t with_most_leaders() const;
  std::uint64_t count_terms() const;     // of all groups; each election begins one
  std::uint64_t database_bytes() const;  // of all groups, on one machine

 private:
  struct OwnNetwork {
    OwnNetwork();
  };

  void start(std::size_t groups);
  std::vector<std::size_t> members_of(std::size_t machine) const;

  OwnNetwork network_;
  RealStore store_;
  std::vector<cpu_set_t> cores_;  // of each group
  cpu_set_t cores_left_{};
};

}  // namespace kvod::store
