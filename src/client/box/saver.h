#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/core/random.h"
#include "client/box/observer.h"
#include "client/box/place_keeper.h"
#include "client/box/store_clock.h"
#include "client/box/uplink.h"

namespace kvod::box {

// A session's dealings with the store, through any access node. It repeats each request until that
// is answered, and dates each save by when the viewer acted, on the store's clock.
class Saver {
 public:
  // The observer's ids for saves follow `last_id`.
  Saver(StoreClock clock, std::uint64_t session, std::int64_t began_ms, TitleId title,
        std::uint64_t last_id, Uplink& uplink, Observer& observer);

  void recall(Time now, bool own_place) { recalling_ = {own_place, {now, now}}; }
  void time_recall(Time at) {
    if (recalling_ && recalling_->attempts.made == 0) recalling_->attempts = {at, at};
  }
  void use_ticket(const std::string& ticket) { ticket_ = ticket; }
  bool has_ticket() const { return !ticket_.empty(); }
  // Says that the session is open, so that the box is no newcomer if it reboots.
  void note_admission(Time now);
  void save(Time now, const Reached& reached) { add(now, reached, SaveKind::kPosition); }
  void edit_bookmark(Time now, FrameIndex frame, SaveKind kind) {
    add(now, Reached{{frame}, now, now}, kind);
  }
  // The last save, which is given up in the end.
  void close(Time now, std::optional<Reached> reached, wire::Ending ending);
  bool keeps_grant() const { return ending_.keeps_grant(); }
  // After a close that kept the grant.
  void viewer_left(Time now, CloseReason reason);
  // Nothing more will be saved, and what waits is given up in the end.
  void wind_up(Time now);

  void receive(Time now, Address from, const wire::Saved& saved);
  // False unless a recall was waiting for it.
  bool receive(Time now, const wire::Recalled& answer);
  // Each request goes through `first`, and then through all of `nodes`.
  void advance(Time now, Address first, std::span<const Node> nodes);
  Time deadline() const;

  StoreClock& clock() { return clock_; }
  const StoreClock& clock() const { return clock_; }
  std::uint64_t last_id() const { return ids_; }
  TitleId title() const { return title_; }
  bool idle() const { return saves_.empty(); }
  bool has_chosen_place_waiting() const;
  std::uint64_t fenced() const { return fenced_; }

 private:
  struct Attempts {
    Time began;
    Time next;
    int made = 0;
    bool corrected = false;  // since it was last due
  };
  struct Pending {
    std::uint64_t sequence;
    std::uint64_t id;  // as the observer knows it; 0 if it has no place, and is not told of
    Reached reached;
    SaveKind kind;
    Attempts attempts;
    bool is_spoken_for = false;  // by a later one that waits

    // Whether the store needs only this one of the two.
    bool speaks_for(const Pending& earlier) const;
  };
  struct Recalling {
    bool own_place;
    Attempts attempts;
  };

  void add(Time now, std::optional<Reached> reached, SaveKind kind);
  void settle(Time now, Pending answered, std::string_view why_not);
  void tell(Time now, const Pending& save, std::string_view why_not);
  void mark_those_spoken_for();
  bool has_its_turn(const Pending& save) const;
  Address attempt(Time now, Attempts& attempts, Duration longest_wait, Address first,
                  std::span<const Node> nodes);
  void send(Time now, const Pending& save, Address node);

  std::uint64_t session_;
  std::int64_t began_ms_;
  TitleId title_;
  Uplink& uplink_;
  Observer& observer_;

  std::string ticket_;
  StoreClock clock_;
  Random random_;
  Address own_node_;
  Duration answer_time_{};  // of the last save
  std::optional<Recalling> recalling_;
  std::uint64_t sequence_ = 0;
  std::uint64_t ids_;
  std::vector<Pending> saves_;  // oldest first
  std::uint64_t closing_sequence_ = 0;
  wire::Ending ending_;
  std::optional<Reached> closed_unattended_;
  Time give_up_at_ = kNever;
  std::uint64_t fenced_ = 0;
};

}  // namespace kvod::box
