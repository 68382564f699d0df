#pragma once

#include "service/capacity/total.h"
#include "service/sharing/access/servers.h"
#include "service/sharing/access/sources.h"

namespace kvod::sharing {

// A fill is cut into streams of this length, which run side by side.
inline constexpr Seconds kFillStream = 120;

// An access node's subscriptions: asking for them, cutting them down, and moving them off a server
// that has failed.
class Feeds {
 public:
  Feeds(Servers& servers, AccessEffects& effects) : servers_(servers), effects_(effects) {}

  void set_unicast(bool unicast) { unicast_ = unicast; }
  bool is_unicast() const { return unicast_; }

  // Asks each holder in turn, beginning with the feed's own if it names a stream. To follow, it
  // asks that one alone. False if there is nobody to ask.
  bool order(Film& film, Feed feed, Time now);
  // Orders what the readers want of these sources and the node has yet to ask for.
  bool order(Film& film, const Sources& sources, Priority priority, bool hurried, FeedId replaces,
             Time now);
  // Gives up what they do not want.
  void trim(Film& film, const Sources& sources, Time now);
  template <typename Unwanted>
  void release_if(Film& film, const Unwanted& unwanted) {
    std::erase_if(film.feeds, [&](Feed& feed) {
      if (!unwanted(feed)) return false;
      release(film, feed);
      return true;
    });
  }

  Film* film_of(FeedId feed) const;
  Feed& granted(Film& film, const Granted& granted, Time now);
  // Returns the feed, if no holder will grant it.
  std::optional<Feed> denied(Film& film, const Denied& denied, Time now);
  // Returns whether it could change what the node wants.
  static bool note(Film& film, ServerId server, const StreamNews& news, Time now);

  // The server is down, or still sends but should be left. Returns the feeds that it had been
  // asked for and that no other holder can be.
  std::vector<Feed> leave(Film& film, ServerId server, Time now);
  void move(Film& film, Feed& feed, Time now);
  // Film that has passed in a long break is not held, so its readers must lease it again.
  // Returns the blocks whose readers have stalled by now.
  BlockSet note_breaks(Film& film, Time now);
  // Returns whether any move still waits.
  bool retry_moves(Film& film, Time now);

  std::size_t count() const { return films_.size(); }
  Rate intake() const { return intake_.value(); }  // of them all
  // Of those that have a block due just now. A scan's pictures are asked for, and do not count.
  static Rate flowing(const Film& film, Time now);
  // The granted feed that is nearest ahead of the viewer, or that its scan is charged to.
  static const Feed* nearest_to(const Viewer& viewer);

  // The link has narrowed to `link`, or is whole again if that is unlimited. Returns how much must
  // be shed. Feeds that will begin later take nothing yet.
  Rate choke(Rate link, std::span<Film* const> films, Time now);
  bool is_choked() const { return link_ != Rate::unlimited(); }
  // A viewer who has a picture may take a little more, since it mostly gives up another feed.
  bool has_room_for(Rate rate, bool has_picture) const;
  // Starts share a choked link's spare. Many at once would all be late, and be fetched twice.
  bool has_spare_for_a_start() const;

 private:
  void unlist(FeedId feed);
  bool ask_next(Film& film, Feed& feed, Time now);
  void ask(Film& film, Feed& feed, bool has_choice = false);
  void release(const Film& film, Feed& feed);
  void unsubscribe(ServerId server, Unsubscribe message);
  void sync(Feed& feed);

  Servers& servers_;
  AccessEffects& effects_;
  absl::flat_hash_map<FeedId, Film*> films_;
  capacity::Total intake_;
  Rate link_ = Rate::unlimited();
  Rate idle_;           // of the intake, when a choked link was last reviewed
  ByteCount starting_;  // the leads that it has yet to bring
  Time reviewed_at_{};
  FeedId last_id_{};
  bool unicast_ = false;
};

}  // namespace kvod::sharing
