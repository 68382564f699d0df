#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>

#include "base/core/random.h"
#include "service/store/bill.h"
#include "service/store/session_store.h"
#include "service/store/viewing_record.h"

namespace kvod::store {

// The store of a simulation: what the real one guarantees, in memory and in virtual time.
class MemoryStore {
 public:
  // One node's way to the store. Destroying it, as in a crash, drops the answers on their way;
  // the requests may still commit.
  class Client;

  // Runs a task `delay` from now, giving it the virtual time then.
  using Schedule = std::function<void(Duration delay, std::function<void(Time)> task)>;

  MemoryStore(Schedule schedule, std::uint64_t seed);

  // These may change at any time.
  Duration commit_delay = std::chrono::milliseconds(20);  // a request takes 1 to 2 times this
  bool available = true;   // while false, as with no leader, every request is lost
  Slices unavailable;      // likewise, for the subscribers of some groups
  double answer_loss = 0;  // the share of requests that commit and are never answered

  std::uint64_t fenced_saves() const { return fenced_saves_; }       // by what was done later
  std::map<Viewing, ViewingRecord>& viewings() { return records_; }  // to back up and restore
  const std::map<SessionName, SessionReport>& reports() const { return reports_; }

  void lose_sessions() {
    households_.clear();
    stop_list.households.clear();
    ++stop_list.stores_found;
  }

  StopList stop_list;  // a client that is out of reach keeps it as it was

 private:
  SaveOutcome save(Time now, const Save& save);
  std::vector<Position> list(SubscriberId subscriber) const;
  void report(Time now, const SessionReport& report);

  Schedule schedule_;
  // Each kind of request draws apart, so that more of one kind changes no other's delays.
  Random random_;
  Random random_for_reports_;
  Random random_for_grants_;
  std::map<Viewing, ViewingRecord> records_;
  std::map<SessionName, Bill> bills_;
  std::map<SessionName, SessionReport> reports_;  // their totals
  std::map<SubscriberId, Household> households_;
  std::uint64_t fenced_saves_ = 0;
};

class MemoryStore::Client final : public SessionStore {
 public:
  explicit Client(MemoryStore& store) : store_(store) {}
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  std::optional<Date> agreed_date(Time now) const override;  // virtual time, from 1970
  void recall(Viewing viewing, std::uint8_t screen,
              std::function<void(Time, const Recalled&)> done) override;
  void save(const Save& save, std::function<void(Time, SaveOutcome)> done) override;
  void list(SubscriberId subscriber,
            std::function<void(Time, const std::vector<Position>&)> done) override;
  void report(const SessionReport& report, std::function<void(Time)> done) override;
  const StopList& stop_list() const override;

  bool knows_date = true;  // false in a node that has never reached the store
  bool reachable = true;   // while false, this node's requests and answers are lost

 private:
  template <typename Commit, typename Done>
  void submit(SubscriberId subscriber, Random& random, const Commit& commit, Done done);

  MemoryStore& store_;
  mutable std::optional<StopList> last_heard_;
  std::shared_ptr<Client*> self_ = std::make_shared<Client*>(this);  // answers hold it weakly
};

}  // namespace kvod::store
