#include "service/flash/stock.h"

#include <ranges>

namespace kvod::flash {
namespace {

using namespace std::chrono_literals;

constexpr double kAsUsual = 0.01;
constexpr double kMostOrdered = 2;      // tracks at once; what is left of one counts as that part
constexpr double kStreamsOfAFill = 32;  // the most that policy gives it
// The top third of a drive is watched enough to pass, and is worth far more than what it displaces.
constexpr double kTopPart = 3;
// What a fill in passing takes on average. Its room stands empty meanwhile.
constexpr double kStreamsInPassing = 4;
// The rest is ordered if it would take longer than this part of the film's length to pass.
constexpr double kLongestInPassing = 1.0 / 3;
// For all that the drive may write at once. That is 430 MB/s for 15 TB, well within its speed.
constexpr Seconds kAtOnceTakes = 3600;
// A track that has gone to the servers stays there until it fits with room to spare.
constexpr double kTakenBackUnder = 0.9;
constexpr double kTakenBackAtOnce = 0.1;  // since each viewer begins with several reads
// A title that no server can send must not keep the others waiting.
constexpr Duration kPatience = 5min;
constexpr Duration kRestAfterStalling = 30min;

ByteCount size_of(const Title& title, Track track, const Sizes& measured) {
  const auto found = measured.find(TrackId{title.id, track});
  return found != measured.end() ? found->second : usual_size(title, track);
}

double missing_share(const Stock::Fill& fill) {
  return 1.0 * fill.missing.size() / fill.title.timeline.blocks();
}

// The seconds of its film that have lately come in a second.
double pace_of(const Stock::Fill& fill) {
  return fill.lately * fill.title.timeline.block_length() / Stock::kFollowEvery;
}

template <typename Value, typename Predicate>
std::vector<TrackId> tracks_in(const std::map<TrackId, Value>& tracks, const Predicate& chosen) {
  std::vector<TrackId> ids;
  for (const auto& [id, value] : tracks) {
    if (chosen(id, value)) ids.push_back(id);
  }
  return ids;
}

}  // namespace

Ranking best_contents(const Ranking& ranking, ByteCount capacity, const Directory& directory,
                      const Sizes& measured) {
  Ranking contents;
  ByteCount used;
  for (const TrackId id : ranking) {
    const Title* title = directory.find(id.title);
    if (title == nullptr || title->retired || title->timeline.extent.live_since) continue;
    const ByteCount size = size_of(*title, id.track, measured);
    if (size > capacity) continue;
    // Lesser tracks might fit the last gap, but would be rewritten whenever it changed.
    used += size;
    if (used > capacity) break;
    contents.push_back(id);
  }
  return contents;
}

Stock::Stock(ByteCount capacity, const Directory& directory, sharing::AccessPolicy& policy,
             Erase erase)
    : capacity_(capacity),
      directory_(directory),
      policy_(policy),
      erase_(std::move(erase)),
      allowance_(capacity) {}

void Stock::add(Time now, TrackId id, ByteCount size) {
  // Nodes that have measured a track must agree with those that have not on what else fits.
  if (const Title* title = directory_.find(id.title)) {
    const ByteCount usual = usual_size(*title, id.track);
    if (abs(size - usual) < kAsUsual * usual) size = usual;
  }
  if (const auto fill = fills_.extract(id)) {
    allowance_.spend(now, size - size_of(fill.mapped().title, id.track, measured_));
  }
  held_[id] = measured_[id] = size;
  serve(now, id, true);
}

void Stock::serve(Time now, TrackId id, bool served) {
  const bool changed = served ? served_.insert(id).second : served_.erase(id) > 0;
  if (changed) policy_.set_resident(now, id.title, id.track, served);
}

void Stock::serve_at_most(Time now, double most) {
  std::vector<std::pair<double, TrackId>> order;
  order.reserve(held_.size());
  for (const auto& [id, size] : held_) {
    const auto found = watching_.find(id);
    order.emplace_back(found == watching_.end() ? 0 : to_streams(found->second.load), id);
  }
  std::ranges::sort(order);
  double booked = to_streams(load());
  for (const auto& [watching, id] : std::views::reverse(order)) {
    if (!serves(id) || (booked <= most && most > 0)) continue;
    booked -= watching;
    serve(now, id, false);
  }
  const double enough = booked + kTakenBackAtOnce * most;
  for (const auto& [watching, id] : order) {
    if (serves(id) || booked > enough || booked + watching >= kTakenBackUnder * most) continue;
    booked += watching;
    serve(now, id, true);
  }
}

std::size_t Stock::viewers() const {
  std::size_t viewers = 0;
  for (const auto& [id, watching] : watching_) viewers += serves(id) ? watching.viewers : 0;
  return viewers;
}

Rate Stock::load() const {
  Rate load;
  // In the order of the tracks, so that a run replays.
  for (const auto& [id, size] : held_) {
    const auto found = watching_.find(id);
    if (found != watching_.end() && serves(id)) load += found->second.load;
  }
  return load;
}

void Stock::drop(Time now, TrackId id, Duration rest) {
  if (const auto node = fills_.extract(id)) {
    const Fill& fill = node.mapped();
    allowance_.spend(now, -missing_share(fill) * size_of(fill.title, id.track, measured_));
    policy_.fill(now, fill.title, id.track, {});
  } else if (held_.erase(id) > 0) {
    serve(now, id, false);
  } else {
    return;
  }
  if (rest > Duration::zero()) resting_until_[id] = now + rest;
  erase_(id);
}

void Stock::restart(Time now, ByteCount owed, Seconds ago) {
  while (!fills_.empty()) drop(now, fills_.begin()->first);
  resting_until_.clear();
  allowance_.reset(now - to_duration(ago), owed);
}

void Stock::follow(Time now, const Ranking& ranking) {
  drop_withdrawn(now);
  const Ranking best = best_contents(ranking, capacity_, directory_, measured_);
  // Nothing would ever order the rest of a fill that has slipped down the ranking.
  const auto has_slipped = [&](TrackId id, const Fill& fill) {
    return fill.way == Fill::Way::kInPassing && std::ranges::find(best, id) == best.end();
  };
  for (const TrackId id : tracks_in(fills_, has_slipped)) drop(now, id);
  Victims victims{ranking, best};
  make_room(now, {}, victims);
  std::erase_if(resting_until_, [now](const auto& rest) { return rest.second <= now; });
  begin_fills(now, best, victims);
  // Policy forgets a block once it is due, so it is reminded of those that were lost.
  for (auto& [id, fill] : fills_) {
    fill.lately = 0;
    if (fill.way == Fill::Way::kInPassing) {
      policy_.fill_in_passing(now, fill.title, fill.missing);
    } else {
      policy_.fill(now, fill.title, id.track, fill.missing);
    }
  }
}

void Stock::begin_fills(Time now, const Ranking& best, Victims& victims) {
  const double most_written = to_stream_seconds(WriteAllowance::kAtOnce * capacity_) / kAtOnceTakes;
  double writing = 0;  // in streams
  double ordered = 0;
  for (const auto& [id, fill] : fills_) {
    writing += pace_of(fill) * to_streams(fill.title.rate);
    ordered += fill.ordered;
  }
  // The better track waits for no lesser one, so each of these only ever becomes false.
  bool may_order = true;
  bool may_begin = true;
  const auto has_room_for = [&](double share) {
    return may_order = may_order && ordered + share <= kMostOrdered;
  };
  const auto order = [&](Fill& fill) {
    fill.way = Fill::Way::kOrdered;
    fill.progressed = now;
    ordered += fill.ordered = missing_share(fill);
  };
  std::vector<std::size_t> lacking;  // by rank
  for (std::size_t rank = 0; rank < best.size(); ++rank) {
    if (!holds(best[rank]) && !resting_until_.contains(best[rank])) lacking.push_back(rank);
  }
  // Ordering is quicker and surer, where it can keep up: with a premiere, or with a small drive.
  const bool is_behind =
      lacking.size() > kMostOrdered && most_written > 2 * kMostOrdered * kStreamsOfAFill;
  for (const std::size_t rank : lacking) {
    const TrackId id = best[rank];
    if (const auto found = fills_.find(id); found != fills_.end()) {
      Fill& fill = found->second;
      const bool is_slow = missing_share(fill) > pace_of(fill) * kLongestInPassing;
      if (fill.way == Fill::Way::kInPassing && is_slow && has_room_for(missing_share(fill))) {
        order(fill);
      }
      continue;
    }
    const bool in_passing = is_behind && id.track == Track::kPlay && rank < best.size() / kTopPart;
    if (in_passing && (writing + kStreamsOfAFill > most_written ||
                       kStreamsInPassing * fills_.size() >= most_written)) {
      may_begin = false;
    }
    if (!may_begin || (!in_passing && !has_room_for(1))) continue;
    const Title& title = *directory_.find(id.title);
    const ByteCount size = size_of(title, id.track, measured_);
    // A fill that has slipped down the ranking may be in the way until it is complete.
    may_begin = allowance_.allows(now, size) && make_room(now, size, victims);
    if (!may_begin) continue;
    allowance_.spend(now, size);
    writing += kStreamsOfAFill;
    Fill& fill = fills_[id] = {title, BlockRange{0, title.timeline.blocks()}, now};
    if (in_passing) {
      may_order = false;  // until it is known whether this one passes
    } else {
      order(fill);
    }
  }
}

// Those who were watching a title when it was retired finish it, as they would from a server.
void Stock::drop_withdrawn(Time now) {
  const auto is_over = [&](TrackId id, ByteCount /*size*/) {
    const Title* title = directory_.find(id.title);
    if (title == nullptr) return directory_.purged.contains(id.title);
    return title->retired && policy_.viewers_of(id.title).empty();
  };
  for (const TrackId id : tracks_in(held_, is_over)) drop(now, id);
  const auto is_in_vain = [&](TrackId id, const Fill& fill) {
    const Title* title = directory_.find(id.title);
    return title == nullptr || title->retired ||
           (fill.way == Fill::Way::kOrdered && now > fill.progressed + kPatience);
  };
  for (const TrackId id : tracks_in(fills_, is_in_vain)) drop(now, id, kRestAfterStalling);
}

// Nothing goes until its room is needed, and then the least watched.
bool Stock::make_room(Time now, ByteCount size, Victims& victims) {
  ByteCount excess = used() + size - capacity_;
  if (excess <= ByteCount{}) return true;
  if (!victims.left) {
    absl::flat_hash_set<TrackId> passed(victims.best.begin(), victims.best.end());
    victims.left.emplace();
    for (const TrackId id : victims.ranking) {
      if (passed.insert(id).second && holds(id)) victims.left->push_back(id);
    }
    for (const auto& [id, held] : std::views::reverse(held_)) {
      if (!passed.contains(id)) victims.left->push_back(id);
    }
  }
  for (Ranking& left = *victims.left; excess > ByteCount{} && !left.empty(); left.pop_back()) {
    excess -= held_.at(left.back());
    drop(now, left.back());
  }
  return excess <= ByteCount{};
}

void Stock::received(Time now, TrackId id, const BlockSet& blocks) {
  if (blocks.empty()) return;
  Fill& fill = fills_.at(id);
  fill.missing.erase(blocks);
  fill.lately += blocks.size();
  fill.progressed = now;
}

void Stock::count_viewers(Time now) {
  const Time since = std::exchange(counted_at_, now);
  watching_.clear();
  policy_.for_each_viewer([&](TitleId id, sharing::Mode mode) {
    const Title* title = directory_.find(id);
    if (title == nullptr || mode == sharing::Mode::kPause) return;
    const Track track = mode == sharing::Mode::kScan ? Track::kScan : Track::kPlay;
    Audience& audience = watching_[{id, track}];
    ++audience.viewers;
    audience.load += title->rate;
    if (since < now) count(viewings_, *title, track, to_seconds(now - since));
  });
}

ByteCount Stock::used() const {
  ByteCount used;
  for (const auto& [id, size] : held_) used += size;
  for (const auto& [id, fill] : fills_) used += size_of(fill.title, id.track, measured_);
  return used;
}

}  // namespace kvod::flash
