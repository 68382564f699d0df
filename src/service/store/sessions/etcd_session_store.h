#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "service/store/etcd/agreed_clock.h"
#include "service/store/session_store.h"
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
  struct Counters {
    std::uint64_t batches = 0;
    std::uint64_t failed_batches = 0;
    std::uint64_t dropped = 0;  // never answered: the queue was full, or they waited too long
  };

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
  void list(SubscriberId subscriber, Lister::Done done) override {
    lister_.list(subscriber, std::move(done));
  }
  void report(const SessionReport& report, std::function<void(Time)> done) override;
  const StopList& stop_list() const override { return stop_list_.get(); }

  Counters counters() const;

 private:
  class Batcher;

  std::string anchor_of(Viewing viewing) const { return anchor_of_ ? anchor_of_(viewing) : ""; }

  AnchorOf anchor_of_;
  StopListFollower stop_list_;
  Lister lister_;
  AgreedClock clock_;
  PendingSaves pending_saves_;
  std::unique_ptr<Batcher> batcher_;
};

}  // namespace kvod::store
