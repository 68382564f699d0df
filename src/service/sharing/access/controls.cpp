#include "service/sharing/access/controls.h"

#include "service/sharing/access/scan_crowd.h"

namespace kvod::sharing {
namespace {

constexpr Seconds kRetryEvery = 0.2;
constexpr Seconds kOverdueAfter = 1.0;
constexpr Seconds kStuckAfter = 2.0;
constexpr Seconds kLongestBlank = 3.0;  // an opening has 5 s to show a picture
// A box whose node has lost the servers moves on well before this.
constexpr Seconds kNewcomerPatience = 3.0;
// Less film than this in the box is not worth a second stream to step over.
constexpr Seconds kLeastKept = 4.0;
// A patch merges into nothing, so it may be only this many boxfuls long.
constexpr double kFurthestKept = 2;

bool supplied(const Cursor* mark) {
  if (mark == nullptr) return true;
  const Ring& ring = *mark->ring;
  const Seconds need = mark->need_beyond(ring.head);
  return need == kParked || ring.head >= ring.film->length - kTiny || ring.feed_serves(need);
}

// The plant streams that the viewer's next control would free.
std::size_t own_streams(const Viewer& viewer) {
  const auto own = [](const Cursor* cursor) {
    return std::size_t{cursor != nullptr && !cursor->is_mark() && cursor->rides.size() == 1};
  };
  return own(viewer.main) + own(viewer.patch) + std::size_t{viewer.mode == Mode::kScan};
}

// Whether the wish starts with a burst that could as well wait a moment.
bool needs_a_lead(const Viewer& viewer) {
  const Control& control = viewer.wish->control;
  return control.mode == Mode::kPlay && control.in_hand_until < control.position + kLead &&
         viewer.mode != Mode::kScan;
}

// For a stream on the plant. An adopted viewer with film in hand can wait like a control.
Priority rank_of(const Viewer& viewer, Seconds now) {
  const Wish& wish = *viewer.wish;
  const bool coming_home = viewer.homecoming && wish.priority == Priority::kNewcomer;
  return coming_home || !is_hungry(wish.since, now) ? Priority::kControl : wish.priority;
}

bool is_owed(const Viewer& viewer) { return viewer.wish->lent && !viewer.guest; }

auto queue_key(const Viewer& viewer) {
  return std::tuple{viewer.wish->priority, !is_owed(viewer), viewer.wish->since, viewer.id};
}

}  // namespace

const Wish* wish_of(const Cursor& cursor) {
  const auto& wish = cursor.rides.front().viewer->wish;
  return wish && (wish->main == &cursor || wish->patch == &cursor) ? &*wish : nullptr;
}

FeedId own_feed(const Viewer& viewer) {
  if (viewer.scan) return viewer.scan->id;
  if (viewer.main == nullptr) return {};
  const Ring& ring = *viewer.main->ring;
  const bool alone = std::ranges::all_of(ring.cursors, [&](const auto& cursor) {
    return cursor->rides.size() == 1 && cursor->rides.front().viewer == &viewer;
  });
  return alone && ring.feed ? ring.feed->id : FeedId{};
}

void Controls::wish(Viewer& viewer, const Control& control, Priority priority, Seconds now) {
  // A wish that overtakes another keeps its place, so pressing again neither gains nor loses.
  Wish wish{.control = control, .priority = priority, .since = now};
  if (priority == Priority::kFailover) {
    wish.since += std::max(0.0, control.in_hand_until - control.position);
  }
  if (viewer.wish) {
    wish.priority = viewer.wish->priority;
    wish.since = viewer.wish->since;
    wish.lent = viewer.wish->lent;
    dequeue(viewer);
    withdraw(viewer, now);
  }
  // A scan's picture has stopped, and it may have had no reservation of its own to trade.
  if (viewer.mode == Mode::kScan && control.mode == Mode::kPlay) {
    wish.priority = std::min(wish.priority, Priority::kReboot);
  }
  viewer.wish = wish;
  attempt(viewer, now);
}

void Controls::leave(Viewer& viewer, Seconds now) {
  if (viewer.wish) {
    dequeue(viewer);
    withdraw(viewer, now);
    viewer.wish.reset();
  }
  plant_.drop(viewer, now);
  end_scan(viewer);
}

bool Controls::is_closed_to(const Viewer& newcomer, Seconds now) const {
  const PlantCapacity& capacity = plant_.capacity();
  return now < starved_at_ + 2 * kRetryEvery || !rings_.has_room_for_another() ||
         feeds_.any_holder_starved(*newcomer.film) ||
         !(newcomer.homecoming ? capacity.has_room_for_homecoming(plant_.reserved() + 1)
                               : capacity.servers_have_room(feeds_.servers_load()));
}

void Controls::attempt(Viewer& viewer, Seconds now) {
  Wish& wish = *viewer.wish;
  const bool newcomer = wish.priority == Priority::kNewcomer;
  if (newcomer && is_closed_to(viewer, now)) return wait(viewer, true, now);
  if (wish.priority == Priority::kControl && now >= wish.since + kOverdueAfter) {
    wish.priority = Priority::kOverdue;
  }
  if (wish.control.mode == Mode::kPause && !newcomer) return commit(viewer, now);
  const Priority rank = rank_of(viewer, now);
  const bool full = own_streams(viewer) == 0 && !plant_.has_room(now, 1, rank);
  if (full) plant_.capacity().turn_away(now, rank);
  // After a failure another node may have room. Otherwise all are alike, and moving would not help.
  const bool stuck = plant_.capacity().has_guests() && now >= wish.since + kStuckAfter;
  wish.crowded_out = full && (wish.priority <= Priority::kReboot || stuck);
  // A scan ends in a start that cannot wait, so it is the scan that waits while the node is behind.
  const bool begins_scan = wish.control.mode == Mode::kScan && viewer.mode != Mode::kScan;
  if (full || (needs_a_lead(viewer) && !plant_.can_build_a_lead(now, wish.priority, marked_)) ||
      (begins_scan && !plant_.keeps_up(now, wish.priority))) {
    if (wish.priority <= Priority::kOverdue) starved_at_ = now;
    return wait(viewer, full, now);
  }
  if (wish.control.mode == Mode::kPlay) return mark_play(viewer, now);
  if (wish.control.mode == Mode::kPause || viewer.scan ||
      scan_lender(viewer, wish.control.position) != nullptr) {
    return commit(viewer, now);
  }

  wish.scan = feeds_.open(&viewer, *viewer.film,
                          {.priority = wish.priority, .replaces = own_feed(viewer)}, now);
  if (!wish.scan) return wait(viewer, false, now);
  plant_.reserve(1);
}

// Marks where the viewer's film must start. The rings that get a mark then see to their feeds.
void Controls::mark_play(Viewer& viewer, Seconds now) {
  Wish& wish = *viewer.wish;
  Film& film = *viewer.film;
  Control& control = wish.control;
  // A viewer who has lent a stream has played on meanwhile.
  if (wish.lent && control.command == viewer.command) {
    control.position = std::min(viewer.position(now), film.length);
  }
  const Timeline& timeline = film.timeline;
  const Seconds block_start =
      timeline.start_of(timeline.block_of(timeline.frame_at(control.position)));
  const auto mark = [&](Span span) {
    span.from = std::min(span.from, film.length);
    plant_.reserve(1);
    return &rings_.add_mark(rings_.find_or_open(film, span.from, now),
                            {&viewer, span, control.position - now}, now);
  };

  Seconds from = std::max(block_start, control.in_hand_until);
  const Span kept = control.kept;
  if (kept.length() >= kLeastKept && kept.from > from && !wish.retried &&
      kept.from - from <= kFurthestKept * film.box_room &&
      plant_.has_room(now, 2, Priority::kRegroup)) {
    wish.patch = mark({from, kept.from});
    from = kept.until;
  }
  wish.main = mark({from, kForever});
  ++marked_;
}

void Controls::withdraw(Viewer& viewer, Seconds now) {
  Wish& wish = *viewer.wish;
  plant_.reserve(
      -(int{wish.main != nullptr} + int{wish.patch != nullptr} + int{wish.scan.has_value()}));
  if (wish.main != nullptr) --marked_;
  rings_.remove(wish.main, now);
  rings_.remove(wish.patch, now);
  feeds_.cancel(wish.scan);
}

void Controls::wait(Viewer& viewer, bool short_of_capacity, Seconds now) {
  Wish& wish = *viewer.wish;
  withdraw(viewer, now);
  if (wish.priority == Priority::kNewcomer &&
      (short_of_capacity || now > wish.since + kNewcomerPatience)) {
    viewer.wish.reset();
    refused_.push_back(viewer.id);
    effects_.refused(
        now, viewer.id,
        short_of_capacity ? "the service is full" : "no server can start this title now");
    return;
  }

  if (!std::exchange(wish.retried, true)) ++delayed_;
  if (queue_.empty()) retry_at_ = now + kRetryEvery;
  wish.queued = true;
  queue_.emplace(queue_key(viewer), &viewer);
}

void Controls::dequeue(Viewer& viewer) {
  if (std::exchange(viewer.wish->queued, false)) queue_.erase(queue_key(viewer));
}

void Controls::advance(Seconds now) {
  if (now < deadline()) return;
  retry_at_ = now + kRetryEvery;
  bool hurried = false;  // one in each round, or a whole storm would start at once
  for (const auto& [key, viewer] : std::exchange(queue_, {})) {
    Wish& wish = *viewer->wish;
    wish.queued = false;
    if (wish.priority == Priority::kReboot && now > wish.since + kLongestBlank &&
        !std::exchange(hurried, true)) {
      wish.priority = Priority::kFailover;
    }
    attempt(*viewer, now);
    if (!viewer->wish || !wish.crowded_out || rank_of(*viewer, now) != Priority::kFailover) {
      continue;
    }
    if (viewer->guest) ++hungry_.guests;
    if (is_owed(*viewer)) ++hungry_.hosts;
  }
}

void Controls::lend(Viewer& viewer, Seconds now) {
  plant_.park(viewer, now);
  const Seconds in_hand_until = viewer.main->rides.front().span.from;
  rings_.remove(viewer.main, now);
  rings_.unclaim_all(viewer, now);
  viewer.wish = {.control = {viewer.command, Mode::kPlay, viewer.position(now), in_hand_until},
                 .priority = Priority::kFailover,
                 .since = in_hand_until - viewer.picture,
                 .lent = true};
  wait(viewer, true, now);
  retry_at_ = now;
}

bool Controls::grant_one(Ring& ring, Seconds now) {
  for (const auto& cursor : ring.cursors) {
    const Wish* wish = cursor->is_mark() ? wish_of(*cursor) : nullptr;
    if (wish != nullptr && supplied(wish->main) && supplied(wish->patch)) {
      commit(*cursor->rides.front().viewer, now);
      return true;
    }
  }
  return false;
}

void Controls::postpone(Ring& ring, Priority denied, bool servers_full, Seconds now) {
  std::vector<Viewer*> viewers;
  for (const auto& cursor : ring.cursors) {
    Viewer* viewer = cursor->rides.front().viewer;
    const Wish* wish = wish_of(*cursor);
    if (wish != nullptr && wish->priority >= denied && !supplied(cursor.get()) &&
        std::ranges::count(viewers, viewer) == 0) {
      viewers.push_back(viewer);
    }
  }
  for (Viewer* viewer : viewers) wait(*viewer, servers_full, now);
}

void Controls::scan_granted(Viewer& viewer, const Granted& granted, Seconds now) {
  viewer.scan = Feeds::accept(*viewer.wish->scan, granted);
  viewer.wish->scan.reset();
  plant_.reserve(-1);
  commit(viewer, now);
}

void Controls::scan_denied(Viewer& viewer, Seconds now) {
  if (feeds_.retry(*viewer.wish->scan)) return;
  wait(viewer, viewer.wish->scan->met_full_server, now);
}

void Controls::move_scan(Viewer& viewer, Seconds now) {
  feeds_.release(viewer.scan, 0);
  if (!viewer.wish) {
    wish(viewer, {viewer.command, Mode::kScan, viewer.stopped_at}, Priority::kFailover, now);
  }
}

void Controls::commit(Viewer& viewer, Seconds now) {
  const Wish wish = *std::exchange(viewer.wish, std::nullopt);
  const Control& control = wish.control;
  if (control.mode == Mode::kPlay) {
    --marked_;
    viewer.picture = control.position - now;
    std::vector<Cursor*> claims = claim_film_ahead(viewer, *wish.main, now);
    plant_.drop(viewer, now);
    end_scan(viewer);
    viewer.claims = std::move(claims);
    viewer.main = wish.main;
    viewer.patch = wish.patch;
    viewer.split_at = now;
    viewer.regrouped_at = -kForever;
    for (Cursor* mark : {wish.patch, wish.main}) {
      if (mark == nullptr) continue;
      Ride& ride = mark->rides.front();
      ride.picture = viewer.picture;
      const Seconds room = viewer.picture + viewer.film->box_room;
      plant_.reserve(-1);
      plant_.start(*mark, std::clamp(mark->from - now, ride.need(), room), now);
    }
  } else {
    if (viewer.mode != Mode::kScan) viewer.stopped_at = control.position;
    plant_.park(viewer, now);
    viewer.split_at.reset();
    if (control.mode == Mode::kPause) end_scan(viewer);
    if (control.mode == Mode::kScan && viewer.mode != Mode::kScan) {
      plant_.reserve(1);
      viewer.film->scanners.push_back(&viewer);
    }
  }
  viewer.mode = control.mode;
  viewer.command = control.command;
  effects_.granted(now, viewer.id, control.command);
}

// A viewer who goes back, or resumes in mid-merge, keeps what the node has buffered ahead.
std::vector<Cursor*> Controls::claim_film_ahead(Viewer& viewer, const Cursor& start, Seconds now) {
  const Film& film = *viewer.film;
  std::vector<Cursor*> claims;
  const auto keep = [&](const Cursor& old) {
    Ring& ring = *old.ring;
    Rings::settle(ring, now);
    const Seconds distance = old.from - (now + viewer.picture);
    if (&ring != start.ring && old.from > start.from && ring.head > old.from + kLeastKept &&
        distance <= film.box_room + price_.reach(film) && claims.size() < price_.most_claims()) {
      claims.push_back(
          &rings_.add_mark(ring, {&viewer, {old.from, kForever}, viewer.picture}, now));
    }
  };
  if (viewer.main != nullptr) keep(*viewer.main);
  for (const Cursor* claim : viewer.claims) keep(*claim);
  return claims;
}

void Controls::end_scan(Viewer& viewer) {
  if (viewer.mode != Mode::kScan) return;
  plant_.reserve(-1);
  std::erase(viewer.film->scanners, &viewer);
  if (Viewer* heir = viewer.scan ? scan_heir(viewer) : nullptr) {
    feeds_.hand_over(viewer.scan->id, heir);
    heir->scan = std::exchange(viewer.scan, std::nullopt);
  }
  feeds_.release(viewer.scan, 0);
}

}  // namespace kvod::sharing
