#pragma once

#include <vector>

#include "base/core/random.h"
#include "protocol/transport/measure/link_meter.h"
#include "service/access/sessions.h"

namespace kvod::access {

// A few boxes, drawn at random, that are asked in turn to echo the time. Each answer counts once,
// so a box that lies is outvoted. Boxes of one service group, or with one IP address, share a line,
// and so share its turn.
class EchoPanel {
 public:
  static constexpr std::size_t kMembers = 16;
  // Fewer households cannot tell the node's link from their own lines.
  static constexpr std::size_t kQuorum = 4;

  EchoPanel(const SessionTable& sessions, transport::Sender& sender, Boxes& boxes,
            transport::LinkMeter& meter, std::uint64_t seed)
      : sessions_(sessions), sender_(sender), boxes_(boxes), meter_(meter), random_(seed) {
    meter.allow_hushing();
  }

  // Replaces some of those who have gone, and any who crowd out another line.
  void recruit();
  void hear(Time now, ViewerId viewer, const wire::Echo& echo);
  void advance(Time now);
  Time deadline() const;

  // Under the quorum if they are of too few households, or all in one service group.
  std::size_t witnesses() const;
  // A full link delays every box. If two households keep escaping, the queue is further out.
  bool some_are_spared() const;

 private:
  using SharedLine = std::pair<const ServiceGroup*, std::uint32_t>;  // a group, or else an address

  struct Member {
    ViewerId viewer{};
    SharedLine line;
    SubscriberId household{};
    transport::UsualDelay delay;
    int owed = 0;                  // answers
    transport::UsualDelay hushed;  // by the answers after the latest hush
    int spared = 0;                // echoes in a row that were prompt while most were late
  };

  Member enlist(const Session& session);
  static SharedLine shared_line_of(const Session& session);
  std::size_t seats_of(SharedLine line) const;
  Member& next_in_turn();
  bool awaits_hush() const;
  void ask(Time now, Member& member);

  const SessionTable& sessions_;
  transport::Sender& sender_;
  Boxes& boxes_;
  transport::LinkMeter& meter_;
  Random random_;
  std::vector<Member> members_;
  std::size_t turn_ = 0;
  Time asked_at_;
  Time all_asked_at_;  // these two span the echoes of the latest hush
  Time all_asked_by_;
  ViewerId asked_first_{};
};

}  // namespace kvod::access
