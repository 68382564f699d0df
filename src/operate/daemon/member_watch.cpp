#include "operate/daemon/member_watch.h"

#include <spdlog/spdlog.h>

#include "operate/cluster/cluster.h"
#include "service/store/etcd/connection.h"
#include "service/store/etcd/health.h"

namespace kvod::daemon {
namespace {

constexpr Duration kAskMembersEvery = std::chrono::seconds(10);

std::string name_of(std::uint32_t id) {
  return cluster::NodeName{cluster::Role::kStore, id}.to_string();
}

std::map<std::string, bool> none_faulty(const store::StoreConfig& config) {
  std::map<std::string, bool> faulty;
  for (const store::StoreConfig& group : config.groups()) {
    for (std::size_t i = 0; i < group.members.size(); ++i) faulty[name_of(group.ids[i])] = false;
  }
  return faulty;
}

}  // namespace

MemberWatch::MemberWatch(const store::StoreConfig& config)
    : faulty_(none_faulty(config)),
      thread_([this, config](const std::stop_token& stop) { keep_asking(stop, config); }) {}

std::map<std::string, bool> MemberWatch::faulty() const {
  if (!on_duty_) return {};
  const std::lock_guard lock(mutex_);
  return faulty_;
}

void MemberWatch::keep_asking(const std::stop_token& stop, const store::StoreConfig& config) {
  while (store::rest(stop, kAskMembersEvery)) {
    if (!on_duty_) continue;
    try {
      const std::vector<store::GroupHealth> groups = store::find_all_members(config);
      const std::lock_guard lock(mutex_);
      for (const auto& [group, members] : groups) {
        for (std::size_t i = 0; i < members.size(); ++i) {
          faulty_[name_of(members[i].number)] =
              std::ranges::count(store::troubles_of(members, i), Trouble::Grade::kFault,
                                 &Trouble::grade) > 0;
        }
      }
    } catch (const std::exception& error) {
      spdlog::warn("cannot ask the store's members how they are: {}", error.what());
    }
  }
}

}  // namespace kvod::daemon
