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

class AgreedClock;
struct IssuedRecords;

// What is stored of subscribers, for commands. Every call blocks, and throws Error if the store
// gives no answer.
class Subscribers {
 public:
  struct Account {
    std::optional<Date> blocked_since;
    std::map<std::string, Date> refunded;  // by the films' ids
    std::vector<Household::Seat> playing;
    std::map<TitleId, ViewingRecord> viewings;
  };
  struct Filter {
    std::optional<SubscriberId> subscriber;
    std::optional<Date> ended_since;
  };

  static constexpr Duration kPatience = std::chrono::seconds(10);

  // A `clock` spares it asking the members for the date, which takes a handshake with each.
  explicit Subscribers(const StoreConfig& config, const AgreedClock* clock = nullptr,
                       Duration patience = kPatience);
  ~Subscribers();

  Date date() const;  // by the members' clocks

  Account read(SubscriberId subscriber);
  std::map<TitleId, ViewingRecord> read_viewings(SubscriberId subscriber);
  // By the same rules as a box's, and so in one order with those.
  SaveOutcome save(const Save& save);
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
  // Closes that film to them, or opens it again.
  void refund(SubscriberId subscriber, const Title& film, bool stands);
  // Returns false if they have no session of that number.
  bool close_session(SubscriberId subscriber, std::uint64_t number);
  // Ends their sessions, and erases all but the orders.
  Forgotten forget(SubscriberId subscriber);

  // Of the sessions that have finished, in the order in which they began.
  void visit_records(const Filter& filter, const std::function<void(const SessionReport&)>& visit);
  // See log_reader.h.
  IssuedRecords read_issued(std::string_view cursor, std::size_t limit);

 private:
  void visit_all(const Filter& filter, const std::function<void(const SessionReport&)>& visit);

  StoreConfig config_;
  const AgreedClock* clock_;
  std::unique_ptr<Router> store_;
};

}  // namespace kvod::store
