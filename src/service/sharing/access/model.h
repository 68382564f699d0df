#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "service/sharing/access_policy.h"

// What an access node's policy knows. Everything either stands still or moves at normal speed, so
// nothing here changes between events:
//
//   a server's stream --Feed--> Ring --Cursor--> Ride --> Viewer
namespace kvod::sharing {

// Positions closer than this are the same position.
inline constexpr Seconds kTiny = 1e-6;

// While streams are short, they go to those whose film runs out this soon.
inline constexpr Seconds kHunger = 2 * kLead;
inline bool is_hungry(Seconds dry_at, Seconds now) { return dry_at <= now + kHunger; }

struct Film;
struct Ring;
struct Viewer;

struct Ride {
  Viewer* viewer = nullptr;
  Span span;
  Seconds picture = kParked;  // the phase of the viewer's picture

  // The least phase that brings film in time.
  Seconds need() const { return picture + kLead; }
};

// A place where a ring is read. A virtual stream moves, and sends film to its riders. A mark stands
// still, and only keeps the film ahead of it for one viewer.
struct Cursor {
  Ring* ring = nullptr;
  StreamId stream{};  // none: a mark
  Seconds from = 0;   // it waits here until its phase comes by
  Seconds phase = kParked;
  absl::InlinedVector<Ride, 1> rides;
  bool interaction = false;           // as transport was last told
  Seconds content_until = -kForever;  // it has just looked for a stream to share, in vain

  // A crowd has history kept behind it, and merges as one so as not to leave that behind.
  static constexpr std::size_t kCrowd = 8;
  bool crowded() const { return rides.size() > kCrowd; }
  bool is_mark() const { return stream == StreamId{}; }
  bool is_claim() const;
  Seconds at(Seconds now) const { return std::max(from, now + phase); }
  bool moving(Seconds now) const { return now + phase >= from - kTiny; }

  // Of the riders who read on past `position`.
  Seconds need_beyond(Seconds position) const;
  Seconds hindmost_picture() const;
  Seconds reads_until() const;
  // Where the ride ends, or comes to film that another ring is keeping for it.
  Seconds leaves_at(const Ride& ride) const;
  Ride& ride_of(const Viewer& viewer);
};

// A granted subscription to a server's stream.
struct Feed {
  FeedId id{};
  ServerId server{};
  StreamId stream{};
  Seconds phase = kParked;
  Span told_span;  // what the server believes that this node wants
  Seconds told_need = kParked;
  // Its server is gone or going. The ring's head moves on regardless, and transport fetches what
  // is missing, until another feed is granted.
  bool lost = false;
  // The successor of a lost stream keeps its phase until the other subscribers have found it.
  Seconds held_until = -kForever;
};

// A subscription that has been asked for.
struct Request {
  Subscribe message;
  ServerId server{};
  std::vector<ServerId> untried;
  Seconds cut = kForever;  // once granted, it feeds the part of the ring behind this
  bool met_full_server = false;
};

// A stretch of one film in the synch buffer. A feed extends its head, and its tail follows its
// hindmost cursor. Rings of one film never overlap.
struct Ring {
  Film* film = nullptr;
  std::uint64_t serial = 0;
  Seconds head = 0;
  Seconds tail = 0;
  Seconds tail_phase = kParked;
  Seconds tail_stop = 0;
  std::vector<std::unique_ptr<Cursor>> cursors;
  std::optional<Feed> feed;
  std::optional<Request> request;
  Seconds ask_after = -kForever;
  Seconds wake_at = kForever;
  Seconds booked_base = 0;  // the buffer has its size on the books as base + growth * time
  int booked_growth = 0;

  Seconds head_at(Seconds now) const;
  Seconds tail_at(Seconds now) const;
  bool head_moving(Seconds now) const;
  // The least phase that serves the cursors behind `cut`, from there on.
  Seconds need(Seconds cut = kForever) const;
  bool feed_serves(Seconds need) const {
    return feed && !feed->lost && feed->phase >= need - kLeadSlack - kTiny;
  }
};

// A stream that some server runs, whoever subscribes to it.
struct KnownStream {
  ServerId server{};
  StreamId stream{};
  Seconds phase = kParked;
  Span span;
  std::uint32_t subscribers = 0;
};

// One title that has viewers on this node.
struct Film {
  TitleId id{};
  Timeline timeline;
  Seconds length = 0;
  Seconds box_room = 0;  // how far ahead of its picture a box can hold film
  std::size_t viewers = 0;
  std::vector<std::unique_ptr<Ring>> rings;  // in order of position
  Bands bands;                               // the phases that the node hears of
  Seconds informed_at = -kForever;           // when the news of the newest bands will have come
  std::vector<KnownStream> streams;          // in those bands, in order of phase
  std::vector<Viewer*> scanners;
  std::vector<ServerId> watched;
  std::vector<std::pair<ServerId, Seconds>> avoided_until;

  // How many rings begin at or before `position`.
  std::size_t rings_up_to(Seconds position, Seconds now) const;
  std::size_t index_of(const Ring& ring) const;
  const KnownStream* stream_of(const Feed& feed) const;
};

// A control that has not been granted yet. The marks stand where its streams will start.
struct Wish {
  Control control;
  Priority priority = Priority::kControl;
  Seconds since = 0;  // after a failure, when the film in hand runs out: that sets its turn
  bool queued = false;
  bool retried = false;
  bool lent = false;         // the viewer has given up a stream, and plays the film in hand
  bool crowded_out = false;  // the plant has no stream for it, and another node should be asked
  Cursor* main = nullptr;
  Cursor* patch = nullptr;
  std::optional<Request> scan;
};

struct Viewer {
  ViewerId id{};
  Film* film = nullptr;
  bool guest = false;         // adopted, so it uses the room that is kept for a failure
  bool homecoming = false;    // it was another node's guest
  std::uint32_t command = 0;  // the one that was granted last
  Mode mode = Mode::kPause;
  Seconds picture = kParked;  // a phase, while it plays
  Seconds stopped_at = 0;     // a position, while it does not

  Cursor* main = nullptr;   // open-ended; a mark while the viewer is not playing
  Cursor* patch = nullptr;  // the interaction stream that fills the box up to where `main` began
  // Marks in the rings further ahead that the viewer is merging into, in order of position. Each
  // ring need be fed only as far as the next claim.
  std::vector<Cursor*> claims;
  std::optional<Feed> scan;  // absent in a scan that lives on its neighbors' reservations
  std::optional<Wish> wish;

  std::optional<Seconds> split_at;  // when it last resumed, until it has merged or failed to
  Seconds regrouped_at = -kForever;

  Seconds position(Seconds now) const { return mode == Mode::kPlay ? now + picture : stopped_at; }
  // The viewer's film comes through `main` and then through each claim. Null where there is none.
  Cursor* before(const Cursor& claim) const;
  Cursor* after(const Cursor& cursor) const;
};

}  // namespace kvod::sharing
