#pragma once

#include "base/core/timeline.h"
#include "film/capture/order.pb.h"
#include "film/recording/panel.h"

namespace kvod::capture {

using ServerAddresses = std::map<ServerId, Address>;

// Waits go by the steady clock, and all that concerns the air by the store's date.
struct Moment {
  Time time;
  Date date;
};

// A panel of an order's present voters, at their present addresses.
class CurrentPanel {
 public:
  explicit CurrentPanel(std::uint64_t seed) : random_(seed) {}

  // For a new question. The next three are of the panel that this last gave, if any.
  recording::Panel& of(const Order& order, const ServerAddresses& servers);
  recording::Panel* operator->() { return &panel_.value(); }
  void hear(Time now, const recording::Answer& answer);
  // Adds its calls, and returns its deadline.
  Time advance(Time now, std::vector<recording::Call>& calls);

 private:
  Random random_;
  std::pair<std::uint64_t, recording::Panel::Voters> made_for_;
  std::optional<recording::Panel> panel_;
};

// Keeps one recording's voters able to vote. It calls their roll, seats those whose logs are new,
// and names one that stays away. It takes its time from outside, and does no I/O.
class Steward {
 public:
  struct Progress {
    BlockIndex block = 0;  // that the recorder is trying to store
    Date listening_since;
  };
  // A voter whose place another server should take, unless the voters have changed since `order`.
  struct Absentee {
    Order order;
    ServerId voter{};
  };
  struct Wants {
    std::vector<recording::Call> calls;
    std::optional<Absentee> replacement;
    Time deadline = kNever;
  };

  Steward(Time now, std::uint64_t seed);

  void hear(Time now, const recording::Answer& answer) { panel_.hear(now, answer); }
  // The order has its format.
  Wants advance(Moment now, const Order& order, const ServerAddresses& servers, Progress progress);

  // A sentence for each voter that has been unable to vote for a while.
  const std::vector<std::string>& unable_voters() const { return unable_voters_; }

 private:
  enum class Phase : std::uint8_t { kResting, kCallingTheRoll, kCallingItAgain, kSeating };

  void take_attendance(Date now);
  void seat(Moment now);
  recording::LostVotes judge_lost_votes(Date now) const;
  std::optional<Absentee> find_an_absentee(Date now) const;

  CurrentPanel panel_;
  Phase phase_ = Phase::kResting;
  Time rests_until_;
  Order order_;  // like the next two, of the present round
  Progress progress_;
  recording::Roll roll_;
  std::string noted_;  // at every voter
  std::map<ServerId, Date> unable_since_;
  std::set<ServerId> absent_;
  std::optional<Date> no_majority_since_;
  std::vector<std::string> unable_voters_;
};

}  // namespace kvod::capture
