#pragma once

#include "film/capture/order.pb.h"
#include "film/capture/site.h"
#include "film/recording/panel.h"

namespace kvod::capture {

using ServerAddresses = std::map<ServerId, Address>;

// A panel of an order's present voters, at their present addresses. For one thread.
class CurrentPanel {
 public:
  recording::Panel& of(const Order& order, const ServerAddresses& servers, const auth::Keys& keys);

 private:
  std::pair<std::uint64_t, recording::Panel::Voters> made_for_;
  std::unique_ptr<recording::Panel> panel_;
};

// Keeps one recording's voters able to vote. It calls their roll, seats those whose logs are new,
// and has one that stays away replaced. For one thread.
class Steward {
 public:
  struct Progress {
    BlockIndex block = 0;  // that the recorder is trying to store
    Date listening_since;
  };

  // Keeps the reference.
  explicit Steward(const Site& site) : site_(site) {}

  // Blocks. Returns a sentence for each voter that has been unable to vote for a while.
  std::vector<std::string> call_roll(const Order& order, const ServerAddresses& servers,
                                     Progress progress);
  // Blocks, and throws Error if the store is away.
  void replace_an_absentee(const Order& order, const std::stop_token& stop);

 private:
  recording::LostVotes judge_lost_votes(const Order& order, Progress progress) const;

  const Site& site_;
  CurrentPanel panel_;
  std::string noted_;  // at every voter
  std::map<ServerId, Date> unable_since_;
  std::set<ServerId> absent_;
  std::optional<Date> no_majority_since_;
};

}  // namespace kvod::capture
