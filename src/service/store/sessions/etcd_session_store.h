#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>

#include "service/store/etcd/agreed_clock.h"
#include "service/store/session_store.h"
#include "service/store/sessions/batcher.h"
#include "service/store/sessions/lister.h"
#include "service/store/sessions/pending_saves.h"
#include "service/store/sessions/stop_list_follower.h"
#include "service/store/store_config.h"

namespace kvod::store {

// Positions, bookmarks and viewing records in etcd. Requests are queued, batched and sent by
// threads of its own, so no call blocks. Use and destroy it on the thread that `post` runs tasks
// on; tasks that are still waiting there when it is destroyed do nothing.
class EtcdSessionStore final : public SessionStore {
 public:
  using Counters = BatchCounters;

  // Names the key that must be in the store for a viewing to be created, or none. Until it is, the
  // viewing's requests go unanswered. It is called on the caller's thread.
  using AnchorOf = std::function<std::string(Viewing)>;

  EtcdSessionStore(const StoreConfig& config, Post post, AnchorOf anchor_of = {},
                   StopListFollower::Memory memory = {});
  ~EtcdSessionStore() override;

  std::optional<Date> agreed_date(Time now) const override { return clock_.date(now); }
  void recall(Viewing viewing, std::uint8_t screen,
              std::function<void(Time, const Recalled&)> done) override;
  void save(const Save& save, std::function<void(Time, SaveOutcome)> done) override;
  void list(SubscriberId subscriber, Lister::Done done) override;
  void report(const SessionReport& report, std::function<void(Time)> done) override;
  const StopList& stop_list() const override { return stop_list_.get(); }

  Counters counters() const;
  Troubles troubles() const { return stop_list_.troubles(); }

 private:
  std::string anchor_of(Viewing viewing) const { return anchor_of_ ? anchor_of_(viewing) : ""; }

  StoreConfig config_;
  Post post_;
  AnchorOf anchor_of_;
  AgreedClock clock_;
  PendingSaves pending_saves_;
  std::unique_ptr<Dispatcher> dispatcher_;
  std::map<std::uint32_t, Lister> listers_;  // by group
  StopListFollower stop_list_;
};

}  // namespace kvod::store
