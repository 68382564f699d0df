#include "service/sharing/access/merger.h"

namespace kvod::sharing {
namespace {

// A claim has done its work once the cursor before it is in the same ring.
bool is_reached(const Cursor& cursor) {
  if (!cursor.is_claim()) return false;
  const Cursor* before = cursor.rides.front().viewer->before(cursor);
  return before != nullptr && before->ring == cursor.ring;
}

// Where the ring expects to stop needing its feed: at the last of its viewers' merges.
Seconds expected_end(const Ring& ring) {
  Seconds end = ring.head;
  for (const auto& cursor : ring.cursors) {
    for (const Ride& ride : cursor->rides) end = std::max(end, cursor->leaves_at(ride));
  }
  return end;
}

// The film at the ring's tail that is held only for marks or as history.
Seconds spare_film(const Ring& ring, Seconds now) {
  Seconds promised_from = ring.head_at(now);
  for (const auto& cursor : ring.cursors) {
    if (!cursor->is_mark()) promised_from = std::min(promised_from, cursor->at(now));
  }
  return promised_from - ring.tail_at(now);
}

}  // namespace

void Merger::fuse(Ring& ring, Seconds now) {
  while (Ring* next = Rings::collision(ring, now)) {
    Rings::settle(*next, now);
    const auto rank = [](const Ring& side) {
      return side.feed ? std::pair{side.feed->lost ? 1 : 2, side.feed->phase} : std::pair{0, 0.0};
    };
    const Seconds need = std::max(ring.need(), next->need());
    if (next->feed_serves(need) || rank(*next) > rank(ring)) {
      feeds_.release(ring.feed, ring.head);
      ring.feed = next->feed;
      if (ring.feed) feeds_.hand_over(ring.feed->id, &ring);
    } else {
      feeds_.release(next->feed, next->head);
    }
    feeds_.cancel(ring.request);
    ring.request = std::move(next->request);
    if (ring.request) feeds_.hand_over(ring.request->message.feed, &ring);
    rings_.absorb(ring, *next);
    Rings::settle(ring, now);
  }

  std::vector<Cursor*> reached;
  for (const auto& cursor : ring.cursors) {
    if (is_reached(*cursor)) reached.push_back(cursor.get());
  }
  for (Cursor* claim : reached) rings_.unclaim(*claim, now);
}

bool Merger::improve(Ring& ring, Seconds now, Seconds& next) {
  if (ring.request) return false;
  if (const auto detach = choose_detach(ring, price_, now, next)) {
    if (detach->cut == kForever) {
      feeds_.release(ring.feed, ring.head);
    } else {
      rings_.split(ring, detach->cut, now);
    }
    return true;
  }
  const Seconds need = ring.need();
  if (need == kParked || !ring.feed_serves(need) || now < ring.ask_after) return false;
  if (now < ring.film->informed_at) {
    next = std::min(next, ring.film->informed_at);
    return false;
  }
  if (const auto chosen = choose_split(ring, price_, now)) {
    split(ring, *chosen, now);
    return false;
  }
  constexpr Seconds kLookAgain = 1.0;
  if (has_twin(ring)) next = std::min(next, now + kLookAgain);
  const Seconds affordable = std::max(0.0, rings_.limit() - rings_.held(now));
  const auto chosen = choose_merge(ring, price_, affordable, now);
  if (const auto* takeover = std::get_if<Split>(&chosen)) split(ring, *takeover, now);
  if (const auto* claim = std::get_if<Merge>(&chosen)) merge(*claim, now);
  return std::holds_alternative<Merge>(chosen);
}

bool Merger::ask(Ring& ring, Seconds cut, Priority priority, FeedId replaces, Seconds now) {
  const Feed* lost = ring.feed && ring.feed->lost ? &*ring.feed : nullptr;
  ring.request =
      feeds_.open(&ring, *ring.film,
                  {.span = {std::min(cut, ring.head), kForever},
                   .phase = std::max(ring.need(cut), lost != nullptr ? lost->phase : kParked),
                   .priority = priority,
                   .replaces = replaces},
                  now, lost);
  if (ring.request) ring.request->cut = cut;
  return ring.request.has_value();
}

void Merger::split(Ring& ring, const Split& split, Seconds now) {
  // Should the answer be no, the ring carries on as it is for a while.
  constexpr Seconds kAskEvery = 1.0;
  ring.ask_after = now + kAskEvery;
  if (split.stream == nullptr) {
    ask(ring, split.cut, Priority::kRegroup, {}, now);
    return;
  }
  ring.request = feeds_.join(&ring, *split.stream,
                             {.title = ring.film->id,
                              .span = {std::min(split.cut, ring.head), kForever},
                              .phase = ring.need(split.cut),
                              .priority = Priority::kRegroup});
  ring.request->cut = split.cut;
}

void Merger::merge(const Merge& merge, Seconds now) {
  Viewer& viewer = *merge.viewer;
  Ring& ahead =
      merge.ring != nullptr ? *merge.ring : rings_.find_or_open(*viewer.film, merge.position, now);
  Cursor& claim =
      rings_.add_mark(ahead, {&viewer, {merge.position, kForever}, viewer.picture}, now);
  viewer.claims.insert(std::ranges::find(viewer.claims, merge.next_claim), &claim);
  if (merge.stream != nullptr) split(ahead, {kForever, merge.stream}, now);
}

void Merger::call_off(Cursor& claim, Seconds now, Seconds again_at) {
  if (const Cursor* before = claim.rides.front().viewer->before(claim)) {
    before->ring->ask_after = again_at;
  }
  rings_.unclaim(claim, now);
}

void Merger::granted(Ring& ring, const Granted& granted, Seconds now) {
  rings_.touch(ring, now);
  std::optional<Feed> feed = Feeds::accept(*ring.request, granted);
  const Seconds cut = ring.request->cut;
  const Seconds asked_from = ring.request->message.span.from;
  ring.request.reset();

  // The ring may have changed since it asked.
  const bool early_enough = feed->phase >= ring.need(cut) - kLeadSlack - kTiny;
  if (cut < kForever) {
    if (!early_enough || cut <= ring.tail || cut > ring.head) return feeds_.release(feed, cut);
    Ring& rear = rings_.split(ring, cut, now);
    rear.feed = feed;
    rear.ask_after = ring.ask_after;
    feeds_.hand_over(feed->id, &rear);
  } else if (early_enough || !ring.feed_serves(feed->phase + kLeadSlack)) {
    constexpr Seconds kGatherFor = 0.5;
    if (ring.feed && ring.feed->lost) ring.ask_after = feed->held_until = now + kGatherFor;
    feeds_.release(ring.feed, ring.head);
    ring.feed = feed;
  } else {
    feeds_.release(feed, asked_from);
  }
}

void Merger::sync(Ring& ring, Seconds now) {
  if (ring.feed && !ring.request) {
    feeds_.amend(*ring.feed, {ring.head, expected_end(ring)}, ring.need(), now);
  }
}

void Merger::shed(const std::vector<Ring*>& rings, Seconds amount, Seconds now) {
  std::vector<std::pair<Seconds, Ring*>> holdings;
  for (Ring* ring : rings) {
    if (const Seconds spare = spare_film(*ring, now); spare > 0) holdings.emplace_back(spare, ring);
  }
  // History guards a whole crowd, so it goes last.
  std::ranges::sort(holdings, {}, [](const auto& holding) {
    const Ring& ring = *holding.second;
    return std::tuple{!ring.cursors.front()->is_mark(), -holding.first, ring.serial};
  });
  for (const auto& [spare, ring] : holdings) {
    if (amount <= 0) break;
    amount -= spare;
    rings_.touch(*ring, now);
    const Seconds promised_from = ring->tail + spare;
    std::vector<Cursor*> claims;
    std::vector<Viewer*> stopped;
    Seconds tail = promised_from;
    for (const auto& cursor : ring->cursors) {
      Viewer& viewer = *cursor->rides.front().viewer;
      if (!cursor->is_mark() || cursor->from >= promised_from) continue;
      if (cursor->is_claim()) {
        claims.push_back(cursor.get());
      } else if (viewer.main == cursor.get()) {
        stopped.push_back(&viewer);
      } else {
        tail = std::min(tail, cursor->from);
      }
    }
    for (Cursor* claim : claims) call_off(*claim, now, now + spare);
    for (Viewer* viewer : stopped) rings_.remove(viewer->main, now);
    ring->tail = tail;
  }
}

}  // namespace kvod::sharing
