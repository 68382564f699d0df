#include "operate/daemon/member_watch.h"

#include <spdlog/spdlog.h>

#include "operate/cluster/cluster.h"
#include "service/store/etcd/connection.h"
#include "service/store/etcd/health.h"

namespace kvod::daemon {
namespace {

constexpr Duration kAskMembersEvery = std::chrono::seconds(10);

}  // namespace

MemberWatch::MemberWatch(const store::StoreConfig& config)
    : faulty_(config.members.size()),
      thread_([this, config](const std::stop_token& stop) { keep_asking(stop, config); }) {}

std::map<std::string, bool> MemberWatch::faulty() const {
  if (!on_duty_) return {};
  const std::lock_guard lock(mutex_);
  std::map<std::string, bool> named;
  for (std::uint32_t id = 0; id < faulty_.size(); ++id) {
    named[cluster::NodeName{cluster::Role::kStore, id}.to_string()] = faulty_[id];
  }
  return named;
}

void MemberWatch::keep_asking(const std::stop_token& stop, store::StoreConfig config) {
  while (store::rest(stop, kAskMembersEvery)) {
    if (!on_duty_) continue;
    try {
      const std::vector<store::MemberHealth> members = store::find_members(config);
      const std::lock_guard lock(mutex_);
      for (std::size_t id = 0; id < members.size(); ++id) {
        faulty_.at(id) = std::ranges::count(store::troubles_of(members, id), Trouble::Grade::kFault,
                                            &Trouble::grade) > 0;
      }
    } catch (const std::exception& error) {
      spdlog::warn("cannot ask the store's members how they are: {}", error.what());
    }
  }
}

}  // namespace kvod::daemon
