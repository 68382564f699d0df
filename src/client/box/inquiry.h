#pragma once

#include <string>

#include "client/box/observer.h"
#include "client/box/uplink.h"

namespace kvod::box {

struct Options;

// An opening until its title is described: asks one node after another, and knows when to give up.
class Inquiry {
 public:
  struct Failure {
    Refusal code{};
    std::string reason;
    Time retry_at{};  // if a node has said that an earlier try would be refused too
  };

  struct Answer {
    Address from;
    wire::Description description;
  };

  // With an id it asks for that title, and the name is only echoed.
  Inquiry(Time now, std::string title, std::vector<Address> nodes, Time give_up_at,
          TitleId id = {});

  // One node may have the wrong key, or be of another release, so the others are still asked.
  void receive(Time now, Address from, const wire::Rejection& rejection);
  // A node that is out of touch with the store is believed only if no peer knows better.
  void receive(Time now, Answer answer);
  std::optional<Answer> take_answer(Time now);
  // Why the opening has failed, if it has.
  std::optional<Failure> advance(Time now, Uplink& uplink, const Options& options);
  Time deadline() const { return std::min({next_, believe_at_, give_up_at_}); }

  const std::string& title() const { return title_; }
  // For how long the cluster has surely kept the viewer waiting. It leaves out the time for which
  // the box itself stood still, and what a slow line may have taken to bring the answer.
  Duration held_up() const;

 private:
  std::string title_;
  TitleId id_;
  std::vector<Address> nodes_;  // that have not rejected the box, nor answered
  Time began_;
  Time next_;
  Duration asked_for_{};  // the waits between its questions, as they were planned
  Time give_up_at_;
  std::size_t tries_ = 0;
  std::optional<Answer> answer_;
  std::vector<Address> out_of_touch_;
  Time believe_at_ = kNever;
  Failure failure_{Refusal::kNoAnswer, "the cluster does not answer"};
};

Refusal refusal_of(wire::RefusalCode code);

}  // namespace kvod::box
