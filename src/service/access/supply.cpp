#include "service/access/supply.h"

#include <ranges>

#include "service/access/doorway.h"

namespace kvod::access {
namespace {

constexpr BlockIndex kLongestHole = 32;
constexpr BlockIndex kNextFew = 3;
constexpr Duration kPatienceWhenLate = std::chrono::seconds(2);
constexpr Duration kRingsKept = std::chrono::milliseconds(40);
// A scan shows a picture every 0.24 s, and is charged a little less than that for each.
constexpr Seconds kPictureCharge = 0.216;

}  // namespace

wire::BlockRef Supply::find(Time now, const wire::BlockName& name) {
  wire::BlockRef block = buffer_.use(now, name);
  return block || !is_on_flash(name) ? block : flash_->blocks().find(now, name);
}

// A ring fills in order, so a block is lost, and not just late, if the ring has a later one. Holes
// are mended only as a rider nears them, which spreads the work and spares what nobody will read.
void Supply::expect(Time now, const wire::BlockName& name) {
  if (buffer_.holds(name)) return;
  if (is_on_flash(name)) return flash_->blocks().expect(now, name);
  if (!buffer_.holds_any(name, name.index + kLongestHole)) return;
  const std::optional<sharing::RingView> ring = ring_with(now, name);
  if (ring && buffer_.holds_any(name, ring->held.until)) {
    if (fetcher_.fetch(now, name, ring->server)) ++counters_["ring_holes"];
  }
}

void Supply::overdue(Time now, const wire::BlockName& name) {
  if (fetcher_.pursue(now, name) || may_yet_come(now, name)) return;
  const std::optional<sharing::RingView> ring = ring_with(now, name);
  if (fetcher_.fetch(now, name, ring ? ring->server : std::nullopt)) ++counters_["blocks_overdue"];
}

// A stream that is behind brings the next few blocks within kPatienceWhenLate, and in order.
bool Supply::may_yet_come(Time now, const wire::BlockName& name) {
  if (!late_ || buffer_.holds_any(name, name.index + kNextFew)) return false;
  return now < overdue_since_.try_emplace(name, now).first->second + kPatienceWhenLate;
}

void Supply::set_late(Time now, bool late) {
  late_ = late;
  if (now < tidy_at_) return;
  tidy_at_ = now + kPatienceWhenLate;
  absl::erase_if(overdue_since_,
                 [now](const auto& entry) { return now > entry.second + 2 * kPatienceWhenLate; });
}

void Supply::serve(Time now, Session& session, const wire::Fetch& fetch) {
  if (!session.admitted()) return;
  std::optional<sharing::ViewerView> viewer;
  for (const wire::Hole& hole : fetch.holes() | std::views::take(kMaxHoles)) {
    const wire::BlockName name{session.title, hole.scan() ? wire::Track::kScan : wire::Track::kPlay,
                               hole.block()};
    // Nearly every ask is for a few packets of a block that is being sent, which needs no leave.
    if (!hole.packets().empty() && sender_.has_just_sent(raw(session.viewer), name) &&
        buffer_.use(now, name)) {
      if (!repair(now, session, name, hole)) ++counters_["asks_ignored"];
      continue;
    }
    if (!viewer) viewer = policy_.view(session.viewer, now);
    if (!viewer) return;
    const bool allowed = may_fetch(*viewer, *policy_.timeline_of(session.viewer), hole);
    if (allowed && hole.packets().empty()) {
      const Title* title = directory_.find(name.title);
      if (title != nullptr && buffer_.doubt(name, *title)) fetcher_.suspect_holders_of(name.title);
    }
    if (!allowed || !repair(now, session, name, hole)) {
      ++counters_["asks_ignored"];
    } else if (buffer_.holds(name) || is_on_flash(name)) {
      if (!hole.scan()) session.meter.count_film(session.cadence.block_length());
    } else if (may_miss(now, session, viewer->position, hole) &&
               fetcher_.fetch(now, name, policy_.feed_of(session.viewer).server)) {
      if (!hole.scan()) ++counters_["repairs_missed"];
      session.misses.spend(now, hole.scan() ? kPictureCharge : session.cadence.block_length());
    }
  }
}

bool Supply::repair(Time now, const Session& session, const wire::BlockName& name,
                    const wire::Hole& hole) {
  return sender_.repair(now, raw(session.viewer), name,
                        {hole.packets().begin(), hole.packets().end()});
}

std::vector<BlockRange> Supply::pins(Time now, TitleId title, Track track) const {
  std::vector<BlockRange> pins = policy_.held(title, track, now);
  const std::vector<BlockRange> awaited = sender_.awaited(title, track);
  pins.insert(pins.end(), awaited.begin(), awaited.end());
  return pins;
}

bool Supply::is_wanted(Time now, const wire::BlockName& name) const {
  return std::ranges::any_of(pins(now, name.title, name.track),
                             [&](BlockRange run) { return run.contains(name.index); });
}

std::vector<sharing::Reading> Supply::readings(Time now, TitleId title) const {
  BlockSet awaited;
  for (const BlockRange run : sender_.awaited(title, Track::kPlay)) awaited.insert(run);
  return policy_.readings(title, std::move(awaited), now);
}

void Supply::evicted(Time now, const wire::BlockName& name) {
  if (name.track == Track::kPlay) policy_.lose(now, name.title, name.index);
}

// Listing a title's rings takes a walk over all its viewers, and each of them may lack a block at
// once. A node that is late would then get later, so the list is kept for a moment.
std::optional<sharing::RingView> Supply::ring_with(Time now, const wire::BlockName& name) {
  if (now >= rings_listed_at_ + kRingsKept) {
    rings_.clear();
    rings_listed_at_ = now;
  }
  std::vector<sharing::RingView>& rings = rings_[{name.title, name.track}];
  if (rings.empty()) rings = policy_.rings(name.title, name.track, now);
  for (const sharing::RingView& ring : rings) {
    if (ring.held.contains(name.index)) return ring;
  }
  return std::nullopt;
}

}  // namespace kvod::access
