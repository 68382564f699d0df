#pragma once

#include "base/core/time.h"
#include "client/box/memberships.h"
#include "client/box/uplink.h"

namespace kvod::box {

// A session's dealings with one access node: when to repeat its Want, the groups that the node
// has told it to join, and whether the node is alive.
class Attachment {
 public:
  Attachment(Time now, Node node, std::uint32_t command, Uplink& uplink);

  // There is a new command, to be sent now and repeated until it is granted.
  void demand(Time now, std::uint32_t command);
  // A box that is not pressed for film gives the node longer to answer.
  void set_pressed(bool pressed) { pressed_ = pressed; }
  Time want_due() const;
  void send(Time now, wire::Want want);
  void say_goodbye(std::uint64_t session);

  void heard(Time now);
  void receive(Time now, const wire::Status& status);
  void receive(Time now, const wire::Beacon& beacon);

  const Node& node() const { return node_; }
  bool granted() const { return granted_ >= command_; }
  Time demanded() const { return demanded_; }
  // It is silent, deaf, or says that it cannot serve.
  bool failed() const;
  bool sends_away() const { return sends_away_; }
  // It keeps the session in a queue, with no stream.
  bool full() const { return full_; }
  // It says that it is catching up, and that commands wait their turn.
  bool busy() const { return busy_; }

 private:
  Time silent_at() const;
  void follow(const wire::Status& status);

  Node node_;
  Uplink& uplink_;
  Memberships groups_;
  std::uint32_t groups_version_ = 0;

  std::uint32_t command_;
  std::uint32_t granted_ = 0;
  Time demanded_;
  Time sent_;
  int copies_owed_ = 2;  // to be sent at once

  Time heard_;
  Time wary_until_ = Time::min();
  int probes_ = 0;      // Wants sent since it fell silent
  int unanswered_ = 0;  // Wants sent since its last Status
  bool pressed_ = true;
  bool serving_ = true;
  bool full_ = false;
  bool sends_away_ = false;
  bool busy_ = false;
};

}  // namespace kvod::box
