#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "base/core/ids.h"
#include "base/core/units.h"

namespace kvod::access {

// Deals out to the servers what a node's link can bring in beside its feeds.
//
// A server sends a start or a repair as fast as its own link allows, and knows nothing of the other
// servers, so a few of them together would overrun the node. Each is therefore told a share, to
// which it holds all that it sends beyond its streams' own pace. The spare is divided only among
// those that owe the node film, so that a single start still has the whole of it. While little is
// owed there are no shares, since a short burst fits the link's queue or is soon repaired.
class IntakeShares {
 public:
  using Tell = std::function<void(ServerId, Rate share)>;

  explicit IntakeShares(Tell tell) : tell_(std::move(tell)) {}

  void set_link(Rate feeds, Rate spare);
  // For a while, however little is owed.
  void ration(Time now);
  // The server has been asked for so much film that is due already. Less than none takes it back.
  void expect(ServerId server, ByteCount film);
  void note_size(ServerId server, Rate streams) { servers_[server].size = streams; }
  void forget(ServerId server) { servers_.erase(server); }
  // Before the asks leave, so that no server hears of one before it hears of its share.
  void deal(Time now);

 private:
  struct Server {
    ByteCount owed;
    ByteCount asked;                // since the last deal
    Rate size = Rate::unlimited();  // the most that it can send at all
    Rate told = Rate::unlimited();
  };

  Rate share_of(const Server& server) const;

  Tell tell_;
  absl::btree_map<ServerId, Server> servers_;
  Rate feeds_;
  Rate spare_;
  Rate due_;  // to each that owes film
  Time dealt_at_;
  Time rationed_until_;
  bool has_news_ = false;
};

}  // namespace kvod::access
