#pragma once

#include "base/core/random.h"
#include "protocol/transport/send/sender.h"
#include "service/access/session.h"

namespace kvod::access {

transport::LossRecord losses_of(const wire::LineRecord& line);

// All that sessions ask of policy and of the sender, put into their terms.
class SessionStreams {
 public:
  SessionStreams(sharing::AccessPolicy& policy, transport::Sender& sender, std::uint64_t seed)
      : policy_(policy), sender_(sender), random_(mix(seed)) {}

  // `add` comes first and `remove` last. Policy knows the session from `open` on.
  void add(const Session& session, transport::LineCapacity line,
           const transport::LossRecord& losses);
  void open(Time now, const Session& session, const Title& title, const wire::Command& command);
  void resize(Time now, const Title& title) { policy_.resize(now, title); }
  void control(Time now, Session& session, const wire::Want& want);
  // Passes on what the box is like, which groups it has joined, and where its picture is.
  void follow(Time now, const Session& session, const wire::Want& want);
  // The session's part of the stream that it rides, and its headroom.
  Rate room_of(Time now, const Session& session) const;
  // Another node may be feeding the box until it hears of this one's first grant.
  void share_line(Time now, const Session& session);
  void remove(Time now, const Session& session, bool may_return);

  // Fills in the groups, and whether the node is full. True if the box has confirmed these groups.
  bool describe(Time now, const Session& session, wire::Status& status) const;
  const transport::LossRecord& losses_of(const Session& session) const;
  Time changeover_at(const Session& session, const wire::Want& want) const;  // see changeover.h
  // Adds the film that has left since the last call to the session's meter.
  void read_meter(Session& session);
  void prefetch(const Session& session) const;

 private:
  bool places_picture(Time now, const Session& session, const wire::Command& current) const;
  sharing::Box box_of(const Session& session) const;

  sharing::AccessPolicy& policy_;
  transport::Sender& sender_;
  Random random_;
};

}  // namespace kvod::access
