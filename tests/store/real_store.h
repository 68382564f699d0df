#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <functional>
#include <source_location>

#include "base/io/loop.h"
#include "operate/cluster/local.h"
#include "service/store/etcd/health.h"
#include "service/store/store_config.h"

namespace kvod::store {

using namespace std::chrono_literals;

inline constexpr Duration kPatience = 120s;  // only ever spent by a test that fails

// Members run by `kvod store` on a slice of loopback, in a folder that goes with this object.
class RealStore {
 public:
  // Starts nothing. `groups` counts group 0. Member N of group G has the number 3 G + N.
  explicit RealStore(std::size_t members = 3, std::size_t groups = 1);
  ~RealStore();

  const StoreConfig& config() const { return config_; }
  const cluster::Cluster& cluster() const { return nodes_->cluster(); }
  std::filesystem::path folder(std::size_t member) const;
  std::filesystem::path database(std::size_t member) const {
    return folder(member) / "etcd/member/snap/db";
  }
  bool is_rebuilt(std::size_t member) const { return exists(folder(member) / "etcd.damaged"); }
  std::filesystem::path scratch(std::string_view name) const { return root_ / name; }

  RealStore& start_all(Duration patience = kPatience);  // and waits until all have caught up
  void start(std::size_t member) { nodes_->start(name(member)); }
  void kill(std::size_t member);
  void stop(std::size_t member) { nodes_->stop(name(member)); }
  void pause(std::size_t member);  // and waits until every thread has stopped
  void wake(std::size_t member) { nodes_->wake(name(member)); }

  void copy_disk(std::size_t member);  // as it is at this instant
  void roll_back(std::size_t member) const;
  void wipe(std::size_t member) const { std::filesystem::remove_all(folder(member)); }

  // Runs `kvod store replace`. Throws Error, with all that the command printed, if that fails.
  // `host` is any small number.
  void move(std::size_t member, std::uint32_t host);

  // Patiently, so that a member which is merely short of processors is not taken for one that is
  // down.
  std::vector<MemberHealth> probe() const { return probe_members(config_, 5s); }
  std::size_t leader() const;
  pid_t etcd_pid(std::size_t member) const;
  Seconds cpu_time();
  void await_log(std::size_t member, std::string_view text) const;

 private:
  static cluster::NodeName name(std::size_t member) {
    return {cluster::Role::kStore, static_cast<std::uint32_t>(member)};
  }

  pid_t guard_pid(std::size_t member) const;  // 0 if it has not been started

  cluster::LoopbackSlice slice_;
  std::filesystem::path root_;
  std::optional<cluster::LocalCluster> nodes_;
  StoreConfig config_;
};

pid_t child_of(pid_t parent);

// These throw if `condition` does not come to hold.
void await(const std::function<bool()>& condition,
           std::source_location caller = std::source_location::current());
void run_until(io::Loop& loop, const std::function<bool()>& condition,
               std::source_location caller = std::source_location::current());

Title make_title(std::uint64_t id, std::string name);

}  // namespace kvod::store
