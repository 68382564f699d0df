#pragma once

#include <optional>
#include <vector>

#include "service/store/session_report.h"

namespace kvod::store {

// The sessions that one subscriber has going, and the rule for which of them must stop.
//
// A seat says only that a session was once reported, so seats alone stop nobody. Too many of them
// open a roll call, which each node answers for those of its sessions that it then hears playing. A
// session is displaced when newer ones that have answered fill its screen, or all the screens that
// the newest token allows. So reports may come late, twice or in any order. A player that only
// fetches may be paused, so unless it is the newest, it counts as the oldest.
struct Household {
  // For a seat whose box and node have both died.
  static constexpr std::chrono::minutes kLease{10};
  // A sign of play that is older when it reaches the store is no answer.
  static constexpr std::chrono::seconds kFresh{2};
  // An answer after this calls the roll again, since those who answered first may have gone.
  static constexpr std::chrono::seconds kRollCallLasts{5};

  // These numbers are stored.
  enum class State : std::uint8_t {
    kUnproven = 0,
    kDisplaced = 1,  // it stays so until its lease ends, for every node to see
    kAnswered = 2,
    kDuplicate = 3,  // the same session plays at another node too, so it must stop at this one
    kClosed = 4,     // by the operator; it stays like one that is displaced
  };

  struct Seat {
    SessionName session;
    std::uint8_t screen = 0;
    std::uint8_t screens = 1;
    Date opened{};
    std::optional<AccessId> node;
    Date arrived{};
    Date until{};
    State state = State::kUnproven;
    bool may_be_paused = false;  // by its last answer

    bool is_stopped() const { return state != State::kUnproven && state != State::kAnswered; }
    // A node that is unknown may be any.
    bool is_of(const SessionName& name, std::optional<AccessId> at) const {
      return session == name && (!node || !at || node == at);
    }
    bool operator==(const Seat&) const = default;
  };

  std::vector<Seat> seats;        // the viewing that was opened first comes first
  std::optional<Date> roll_call;  // the latest, for as long as there are too many seats

  // `now` is the store's date when the report is applied.
  void hear(const SessionReport& report, Date now);
  void expire(Date now);
  // Returns whether a session of that number has a seat.
  bool close(std::uint64_t session, Date now);

  bool stops(const SessionName& session, std::optional<AccessId> node) const;
  bool has_closed(const SessionName& session) const;
  bool awaits_answer(const SessionName& session, std::optional<AccessId> node) const;
  // What every node must know for those three, which for most households is nothing.
  Household for_stop_list() const;

  bool operator==(const Household&) const = default;
};

}  // namespace kvod::store
