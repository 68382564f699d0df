#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <deque>
#include <map>
#include <thread>

#include "client/gateway/deck.h"
#include "client/gateway/rack.h"
#include "client/settop/set_top.h"

namespace kvod::gateway {

// One player's place in a bay, which passes its box's output to the player's strand. It has a box
// only from the opening of a film to the last save. Touched only on the bay's thread.
struct Slot final : settop::Screen, std::enable_shared_from_this<Slot> {
  Slot(Bay& bay, settop::SetTop::Options options, std::weak_ptr<Screen> player,
       boost::asio::any_io_executor strand)
      : bay(bay),
        options(std::move(options)),
        player(std::move(player)),
        strand(std::move(strand)) {}

  bool is_unanswered(Time now) const;
  void use_box(const std::function<void(settop::SetTop&)>& task);  // if it has a sound one
  // The one answer to an exception in a viewing: it is logged and counted, its player is told that
  // the film has stopped, and its box is dropped. Its grant stays, so the player may come back.
  void fail(const std::string& why);

  void grant(const std::string& grant) override;
  void recall(const box::Recalled& recalled) override;
  void tune(const Title& title) override;
  void show(const box::FrameRun& run) override;
  void tell(const settop::Notice& notice) override;
  void list(const std::optional<std::vector<box::Unfinished>>& films) override;

  SubscriberId subscriber() const { return options.token.claim.subscriber; }
  bool keeps_film() const { return !options.block_store; }

  Bay& bay;
  settop::SetTop::Options options;
  std::weak_ptr<Screen> player;
  boost::asio::any_io_executor strand;
  std::optional<settop::SetTop> set_top;
  std::uint64_t opening = 0;  // the number of its last, among those of its bay
  box::Opening cause{};
  bool saw_the_end = false;  // so the next film on its screen follows it, and does not displace it
  Time opened_at;
  bool listing = false;   // its box has been asked for the list, and so is not idle
  bool replaced = false;  // by a newer player on its screen, since it last opened a film
  bool spent = false;     // its film has stopped, and its box is gone or only keeps the grant
  bool abandoned = false;
  bool failed = false;  // until its box has been dropped
};

// One thread of the rack, and the boxes that live on it.
class Bay {
 public:
  explicit Bay(Rack& rack);
  ~Bay();

  // From any thread.
  void post(io::Task task) { loop_.post(std::move(task)); }
  void post_failure(std::shared_ptr<Slot> slot, const std::exception& error);
  void count(Incident incident);
  void begin_shutdown();
  void join() { thread_.join(); }

  // On its own thread.
  void add(std::shared_ptr<Slot> slot);
  void open(Time now, std::shared_ptr<Slot> slot, Deck::Tuning tuning);
  void list_unfinished(Time now, std::shared_ptr<Slot> slot);
  // Stops the players of the slot's screen that opened before it did, if a viewer opened it.
  void displace_rivals(Time now, const Slot& slot, bool spare_admitted);
  void abandon(Time now, Slot& slot);

 private:
  struct Opening {
    std::shared_ptr<Slot> slot;
    Deck::Tuning tuning;
  };

  void take_newcomers(Time now);
  void start(Time now, const Opening& opening);
  void take_listers(Time now);
  // Only a newcomer needs the gateway to have room.
  bool provide_box(Slot& slot, bool is_newcomer);  // or else tells the player why not
  void install_box(Slot& slot, bool is_newcomer);  // throws Error, with words for the viewer
  void refuse(Slot& slot, std::string why);
  void retire_box(Slot& slot);
  void sweep(Time now);

  Rack& rack_;
  io::Loop loop_;
  io::Udp udp_;
  io::Timer sweeper_;
  std::multimap<SubscriberId, std::shared_ptr<Slot>> slots_;  // each one's oldest first
  std::deque<Opening> newcomers_;
  std::vector<std::shared_ptr<Slot>> listers_;
  std::uint64_t openings_ = 0;
  std::size_t interrupted_ = 0;  // of its boxes, at the last sweep
  std::size_t installed_ = 0;    // since the last sweep
  bool shutting_down_ = false;
  std::thread thread_;
};

}  // namespace kvod::gateway
