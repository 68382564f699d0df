#include "service/flash/stock.h"

#include <ranges>

namespace kvod::flash {
namespace {

using namespace std::chrono_literals;

constexpr double kAsUsual = 0.01;
constexpr std::size_t kMostFills = 2;  // policy gives each up to 32 streams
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
    const double unwritten = 1.0 * fill.missing.size() / fill.title.timeline.blocks();
    allowance_.spend(now, -unwritten * size_of(fill.title, id.track, measured_));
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
  make_room(now, {}, ranking);
  std::erase_if(resting_until_, [now](const auto& rest) { return rest.second <= now; });
  for (const TrackId id : best_contents(ranking, capacity_, directory_, measured_)) {
    if (fills_.size() == kMostFills) break;
    if (holds(id) || fills_.contains(id) || resting_until_.contains(id)) continue;
    const Title& title = *directory_.find(id.title);
    const ByteCount size = size_of(title, id.track, measured_);
    if (!allowance_.allows(now, size)) break;
    // A fill that has slipped down the ranking may be in the way until it is complete.
    if (!make_room(now, size, ranking)) break;
    allowance_.spend(now, size);
    fills_[id] = {title, BlockRange{0, title.timeline.blocks()}, now};
  }
  // Policy forgets a block once it is due, so it is reminded of those that were lost.
  for (const auto& [id, fill] : fills_) policy_.fill(now, fill.title, id.track, fill.missing);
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
    return title == nullptr || title->retired || now > fill.progressed + kPatience;
  };
  for (const TrackId id : tracks_in(fills_, is_in_vain)) drop(now, id, kRestAfterStalling);
}

// Nothing goes until its room is needed, and then the least watched.
bool Stock::make_room(Time now, ByteCount size, const Ranking& ranking) {
  ByteCount excess = used() + size - capacity_;
  if (excess <= ByteCount{}) return true;
  const std::set<TrackId> ranked(ranking.begin(), ranking.end());
  std::vector<TrackId> victims =
      tracks_in(held_, [&](TrackId id, ByteCount /*size*/) { return !ranked.contains(id); });
  const Ranking best = best_contents(ranking, capacity_, directory_, measured_);
  const std::set<TrackId> kept(best.begin(), best.end());
  std::ranges::copy_if(std::views::reverse(ranking), std::back_inserter(victims),
                       [&](TrackId id) { return holds(id) && !kept.contains(id); });
  for (const TrackId id : victims) {
    if (excess <= ByteCount{}) break;
    excess -= held_.at(id);
    drop(now, id);
  }
  return excess <= ByteCount{};
}

void Stock::received(Time now, TrackId id, const BlockSet& blocks) {
  if (blocks.empty()) return;
  Fill& fill = fills_.at(id);
  fill.missing.erase(blocks);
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
