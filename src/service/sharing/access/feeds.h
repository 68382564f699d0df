#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <variant>

#include "service/sharing/access/model.h"
#include "service/sharing/capacity.h"

namespace kvod::sharing {

// An access node's dealings with the servers: which are up, what they run, and its subscriptions.
class Feeds {
 public:
  // A ring's feed or request, or a viewer's reservation for a scan.
  using Owner = std::variant<Ring*, Viewer*>;

  explicit Feeds(AccessEffects& effects) : effects_(effects) {}

  void server_up(ServerId server) { loads_[server] = {}; }
  void server_down(ServerId server) { loads_.erase(server); }
  void note(ServerId server, const Load& load);
  // Returns whether the stream is new or has a new phase.
  static bool note(Film& film, ServerId server, const StreamNews& news);

  bool any_holder_starved(const Film& film) const;
  ServersLoad servers_load() const;

  void watch(Film& film);
  // Sees that the node hears of the streams within `reach` of the ring's viewers.
  void watch_near(const Ring& ring, Seconds reach, Seconds now);
  void unwatch(Film& film);
  // Drops what is known of the server's streams, and asks it for none before `until`.
  static void shun(Film& film, ServerId server, Seconds until);

  // Asks the least loaded holder for a new stream, or to replace a `lost` one, the holder that its
  // other subscribers will ask too. Empty if no holder can be reached.
  std::optional<Request> open(Owner owner, Film& film, Subscribe message, Seconds now,
                              const Feed* lost = nullptr);
  Request join(Owner owner, const KnownStream& stream, Subscribe message);
  // Passes a denied request to the next holder, or forgets it and returns false.
  bool retry(Request& request);
  void cancel(std::optional<Request>& request);
  static Feed accept(const Request& request, const Granted& granted);

  // Tells the server of any change in where the feed should resume and how early it must run.
  void amend(Feed& feed, Span span, Seconds need, Seconds now);
  void release(std::optional<Feed>& feed, Seconds until);

  void hand_over(FeedId feed, Owner owner) { owners_[feed] = owner; }
  std::optional<Owner> owner(FeedId feed) const;
  std::size_t count() const { return owners_.size(); }

 private:
  FeedId enrol(Owner owner);

  AccessEffects& effects_;
  absl::btree_map<ServerId, Load> loads_;  // of the servers that are up
  absl::flat_hash_map<FeedId, Owner> owners_;
  FeedId last_id_{};
};

}  // namespace kvod::sharing
