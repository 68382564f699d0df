#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/core/title.h"
#include "service/store/screens_grant.h"
#include "service/store/store_config.h"
#include "service/store/subscribers/forgetting.h"
#include "service/store/viewing_record.h"

namespace kvod::store {

// What is stored of subscribers, for commands. Every call blocks, and throws Error if the store
// gives no answer.
class Subscribers {
 public:
  struct Account {
    std::optional<Date> blocked_since;
    std::vector<Household::Seat> playing;
    std::map<TitleId, ViewingRecord> viewings;
  };
  struct Filter {
    std::optional<SubscriberId> subscriber;
    std::optional<Date> ended_since;
  };

  explicit Subscribers(const StoreConfig& config);
  ~Subscribers();

  Account read(SubscriberId subscriber);
  // Or a bookmark. It reads the viewings of all subscribers, until it finds one.
  bool anybody_has_place(TitleId film);
  // For each of these editions that has one, a subscriber whose viewing of it may still go on,
  // with a session or without. It begins at `likely`, and reads the viewings of all subscribers
  // unless it finds one for each.
  std::map<TitleId, SubscriberId> find_viewers(std::vector<const Title*> editions,
                                               SubscriberId likely = {});
  // The same, among grants that access nodes hold open. The store's word counts instead where it
  // has that session, or a later one.
  std::optional<SubscriberId> find_viewer_among(const std::vector<ScreensGrant>& held,
                                                const Title& edition);
  void block(SubscriberId subscriber);
  void unblock(SubscriberId subscriber);
  // Ends their sessions, and erases all but the orders.
  Forgotten forget(SubscriberId subscriber);

  // Of the sessions that have finished, in the order in which they began.
  void visit_records(const Filter& filter, const std::function<void(const SessionReport&)>& visit);

 private:
  void visit_all(const Filter& filter, const std::function<void(const SessionReport&)>& visit);

  StoreConfig config_;
  std::unique_ptr<Router> store_;
};

}  // namespace kvod::store
