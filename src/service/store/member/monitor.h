#pragma once

#include <atomic>
#include <thread>

#include "service/store/etcd/compactions.h"
#include "service/store/etcd/requests.h"
#include "service/store/member/leadership.h"
#include "service/store/member/roll_call.h"
#include "service/store/member/spare_room.h"

namespace kvod::store {

// Watches one run of a member's etcd, from a thread of its own: audits its database at the start,
// from time to time and when it is in doubt, follows its compactions, and orders them while it
// leads. What it finds goes to `roll_call`.
class Monitor {
 public:
  Monitor(std::size_t self, const MemberFolder& folder, RollCall& roll_call, bool known_damaged);

  bool found_damage() const { return found_damage_; }
  std::uint64_t last_commit() const { return last_commit_; }  // as of a few seconds ago

 private:
  void run(const std::stop_token& stop);
  bool audit_is_due();
  bool has_a_broken_tree(const std::stop_token& stop) const;
  void audit_database(const std::stop_token& stop);
  void look_after_compaction(Connection& etcd);
  void give_back_spare_room(Connection& etcd, const Json& status);
  void declare(GuardReport::Data data);

  StoreConfig config_;
  std::size_t self_;
  const MemberFolder& folder_;
  RollCall& roll_call_;
  double pace_;
  GuardReport report_;
  std::string database_;  // which file the verdict is of
  Time last_audit_;
  Time failing_since_ = kNever;  // the first of the audits in a row that said nothing
  Time earliest_audit_;          // however much it is doubted
  Duration between_audits_ = std::chrono::seconds(5);
  Compactions compactions_;
  SpareRoom spare_room_;
  HandOver hand_over_;
  std::atomic<bool> found_damage_;
  std::atomic<std::uint64_t> last_commit_ = 0;
  std::jthread thread_;  // last, so that it ends before the rest is destroyed
};

}  // namespace kvod::store
