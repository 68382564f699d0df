#include "service/sharing/access/access_state.h"

#include <cmath>

namespace kvod::sharing {
namespace {

// A box starts its picture up to this long after its grant, and so runs behind what is assumed.
constexpr Seconds kStartSlack = 0.3;
constexpr Seconds kWorthCorrecting = 0.25;
constexpr Seconds kAskAgainAfter = 0.1;
constexpr Seconds kShunFor = 10;
constexpr Seconds kShedEvery = 0.1;
constexpr std::size_t kMostMergeTimes = 100'000;

// The map's values in order of key, since the order of a hash map would not replay.
template <typename Map, typename Filter>
auto sorted_values(Map& map, const Filter& keep) {
  std::vector<typename Map::mapped_type*> values;
  for (auto& [key, value] : map) {
    if (keep(value)) values.push_back(&value);
  }
  std::ranges::sort(values, {}, [](const auto* value) { return value->id; });
  return values;
}

constexpr auto kAll = [](const auto&) { return true; };

bool only_marks(const Ring& ring) { return std::ranges::all_of(ring.cursors, &Cursor::is_mark); }

// A paused viewer keeps its stream's reservation, but a scanning one has traded it for the scan's.
bool only_scans(const Ring& ring) {
  return ring.feed->phase == kParked && std::ranges::all_of(ring.cursors, [](const auto& cursor) {
           return cursor->rides.front().viewer->mode == Mode::kScan && wish_of(*cursor) == nullptr;
         });
}

}  // namespace

AccessPolicy::State::State(AccessLimits limits, Streams& streams, AccessEffects& effects)
    : limits_(limits),
      rings_(limits.synch_buffer),
      feeds_(effects),
      price_(limits.access_nodes),
      plant_(limits, rings_, price_, streams),
      merger_(rings_, feeds_, price_),
      controls_(rings_, plant_, feeds_, price_, effects),
      lender_(viewers_, films_, rings_, feeds_, controls_) {}

void AccessPolicy::State::open(Seconds now, ViewerId id, const Title& title, Standing standing,
                               const Control& control) {
  close(now, id);
  const auto [entry, first] = films_.try_emplace(title.id);
  Film& film = entry->second;
  if (first) {
    film.id = title.id;
    film.timeline = title.timeline;
    film.length = title.timeline.length();
    film.bands.width = film.length / Bands::kCount;
    // The box also holds the block that it shows, and the one that starts at this limit.
    film.box_room =
        std::max(kLead, limits_.box_buffer - 2 * title.timeline.block_length() - kStartSlack);
    feeds_.watch(film);
  }
  ++film.viewers;
  // A box that has only rebooted must not open the room that is kept for a failure to newcomers.
  const bool guest = standing == Standing::kAdmitted;
  Viewer& viewer = viewers_[id] = {
      .id = id, .film = &film, .guest = guest, .homecoming = standing == Standing::kHomecoming};
  plant_.capacity().count(guest, 1);
  const Priority otherwise =
      standing == Standing::kRebooted ? Priority::kReboot : Priority::kNewcomer;
  controls_.wish(viewer, control, guest ? Priority::kFailover : otherwise, now);
}

void AccessPolicy::State::control(Seconds now, ViewerId id, const Control& control) {
  if (const auto found = viewers_.find(id); found != viewers_.end()) {
    controls_.wish(found->second, control, Priority::kControl, now);
  }
}

void AccessPolicy::State::correct(Seconds now, ViewerId id, Seconds position) {
  const auto found = viewers_.find(id);
  if (found == viewers_.end()) return;
  Viewer& viewer = found->second;
  if (viewer.mode == Mode::kPlay && std::abs(viewer.position(now) - position) > kWorthCorrecting) {
    viewer.picture = position - now;
    plant_.retime(viewer, now);
  }
}

void AccessPolicy::State::close(Seconds now, ViewerId id) {
  if (const auto found = viewers_.find(id); found != viewers_.end()) {
    controls_.leave(found->second, now);
    forget(id);
  }
}

void AccessPolicy::State::forget(ViewerId id) {
  const Viewer& viewer = viewers_.at(id);
  plant_.capacity().count(viewer.guest, -1);
  if (--viewer.film->viewers == 0) deserted_.push_back(viewer.film->id);
  viewers_.erase(id);
}

void AccessPolicy::State::server_up(Seconds /*now*/, ServerId server) {
  feeds_.server_up(server);
  for (Film* film : sorted_values(films_, kAll)) feeds_.watch(*film);
}

void AccessPolicy::State::server_down(Seconds now, ServerId server) {
  feeds_.server_down(server);
  for (Film* film : sorted_values(films_, kAll)) {
    if (std::erase(film->watched, server) == 0) continue;
    Feeds::shun(*film, server, now);
    leave_server(*film, server, now);
    for (const auto& ring : film->rings) {
      if (ring->request && ring->request->server == server) denied(*ring, now);
    }
  }
  const auto scans = [](const Viewer& viewer) {
    return viewer.scan || (viewer.wish && viewer.wish->scan);
  };
  for (Viewer* viewer : sorted_values(viewers_, scans)) {
    if (viewer->scan && viewer->scan->server == server) {
      controls_.move_scan(*viewer, now);
    } else if (viewer->wish && viewer->wish->scan && viewer->wish->scan->server == server) {
      controls_.scan_denied(*viewer, now);
    }
  }
}

void AccessPolicy::State::avoid(Seconds now, ServerId server, TitleId title) {
  if (const auto found = films_.find(title); found != films_.end()) {
    Feeds::shun(found->second, server, now + kShunFor);
    leave_server(found->second, server, now);
  }
}

void AccessPolicy::State::leave_server(Film& film, ServerId server, Seconds now) {
  for (const auto& ring : film.rings) {
    if (!ring->feed || ring->feed->server != server || ring->feed->lost) continue;
    rings_.touch(*ring, now);
    ring->feed->lost = true;
    ring->ask_after = now;
  }
}

void AccessPolicy::State::on(Seconds now, ServerId /*server*/, const Granted& granted) {
  const auto owner = feeds_.owner(granted.feed);
  if (!owner) return;
  if (Viewer* const* viewer = std::get_if<Viewer*>(&*owner)) {
    if (!(*viewer)->scan) controls_.scan_granted(**viewer, granted, now);
    return;
  }
  Ring& ring = *std::get<Ring*>(*owner);
  if (ring.feed && ring.feed->id == granted.feed) {
    rings_.touch(ring, now);
    // An Amend that is still on its way will bring the stream forward again.
    ring.feed->phase = std::max(granted.phase, ring.feed->told_need);
    return;
  }
  // The ring behind may have been waiting for something to merge into.
  if (const std::size_t index = ring.film->index_of(ring); index > 0) {
    rings_.touch(*ring.film->rings[index - 1], now);
  }
  merger_.granted(ring, granted, now);
}

void AccessPolicy::State::on(Seconds now, ServerId server, const Denied& message) {
  const auto owner = feeds_.owner(message.feed);
  if (!owner) return;
  Viewer* const* viewer = std::get_if<Viewer*>(&*owner);
  Ring* const* ring = std::get_if<Ring*>(&*owner);
  if (viewer != nullptr ? !(*viewer)->wish : !(*ring)->request) return;
  auto& request = viewer != nullptr ? (*viewer)->wish->scan : (*ring)->request;
  if (!request || request->message.feed != message.feed) return;

  Film& film = viewer != nullptr ? *(*viewer)->film : *(*ring)->film;
  switch (message.reason) {
    case Denied::Reason::kFull:
      request->met_full_server = true;
      break;
    case Denied::Reason::kBusy:
      break;
    case Denied::Reason::kNoCopy:
      Feeds::shun(film, server, now + kShunFor);
      break;
    case Denied::Reason::kStreamGone:
      Feeds::note(film, server, {.stream = request->message.stream});
      break;
  }
  if (viewer != nullptr) return controls_.scan_denied(**viewer, now);
  denied(**ring, now);
}

void AccessPolicy::State::on(Seconds now, ServerId server, const StreamNews& news) {
  const auto found = films_.find(news.title);
  if (found == films_.end() || !Feeds::note(found->second, server, news)) return;
  // The ring just behind the stream may now have something nearer to follow.
  const Film& film = found->second;
  const std::size_t behind = film.rings_up_to(now + news.phase + kLeadSlack, now);
  if (behind == 0) return;
  Ring& ring = *film.rings[behind - 1];
  if (now + news.phase - ring.head_at(now) <= film.box_room + price_.reach(film)) {
    rings_.touch(ring, now);
  }
}

void AccessPolicy::State::on(Seconds /*now*/, ServerId server, const Load& load) {
  feeds_.note(server, load);
  price_.note(load);
}

void AccessPolicy::State::denied(Ring& ring, Seconds now) {
  if (feeds_.retry(*ring.request)) return;
  const Request request = *std::exchange(ring.request, std::nullopt);
  rings_.touch(ring, now);
  if (request.met_full_server && request.message.priority <= Priority::kReboot) {
    lender_.free_server_stream(*ring.film, now);
  }
  if (request.message.priority != Priority::kRegroup || !ring.feed) {
    go_without(ring, request.message.priority, request.met_full_server, now);
  }
}

// Wishes wait and merges are called off. Viewers who are playing keep asking.
void AccessPolicy::State::go_without(Ring& ring, Priority denied, bool servers_full, Seconds now) {
  controls_.postpone(ring, denied, servers_full, now);
  ring.ask_after = now + kAskAgainAfter;
}

void AccessPolicy::State::advance(Seconds now) {
  if (now >= price_.deadline()) {
    price_.steer(now, rings_.held(now), rings_.limit(), viewers_.size());
  }
  controls_.advance(now);
  lender_.free_plant_streams(controls_.take_hungry(), now);
  while (Ring* ring = rings_.due(now)) tend(*ring, now);
  if (now >= shed_after_ && rings_.held(now) >= rings_.limit() - kTiny) shed(now);

  for (const ViewerId id : controls_.take_refused()) forget(id);
  for (const TitleId title : std::exchange(deserted_, {})) {
    const auto found = films_.find(title);
    if (found == films_.end() || found->second.viewers > 0) continue;
    feeds_.unwatch(found->second);
    films_.erase(found);
  }
}

Seconds AccessPolicy::State::deadline() const {
  if (viewers_.empty()) return kForever;
  return std::min({rings_.deadline(), controls_.deadline(), price_.deadline(),
                   std::max(shed_after_, rings_.full_at())});
}

// Brings one ring up to date. After a change it returns early, with the ring still due.
void AccessPolicy::State::tend(Ring& ring, Seconds now) {
  Rings::settle(ring, now);
  merger_.fuse(ring, now);
  plant_.update(ring, now);
  if (ring.cursors.empty()) {
    feeds_.cancel(ring.request);
    feeds_.release(ring.feed, ring.head);
    return rings_.close(ring);
  }
  std::ranges::stable_sort(ring.cursors, {}, [](const auto& cursor) { return cursor->from; });
  feeds_.watch_near(ring, price_.reach(*ring.film), now);
  if (controls_.grant_one(ring, now) || supply(ring, now)) return;

  // Prices drift, so every ring is looked at again now and then.
  Seconds next = now + std::clamp(price_.stream_worth() / 4, 2.0, 60.0);
  if (merger_.improve(ring, now, next) || plant_.regroup(ring, now, next)) return;
  if (ring.ask_after > now) next = std::min(next, ring.ask_after);
  merger_.sync(ring, now);
  count_merges(ring, now);
  rings_.schedule(ring, now, next, [&](const Cursor& cursor) { return price_.history(cursor); });
}

// Sees that the ring has a feed that is early enough for all who read it. Returns whether that
// changed its cursors.
bool AccessPolicy::State::supply(Ring& ring, Seconds now) {
  const Seconds need = ring.need();
  if (ring.feed && (ring.feed->lost ? only_marks(ring) : only_scans(ring))) {
    feeds_.release(ring.feed, ring.head);
  }
  if (need == kParked || ring.feed_serves(need) || ring.request) return false;

  std::optional<Priority> priority;
  FeedId replaces = ring.feed ? ring.feed->id : FeedId{};
  for (const auto& cursor : ring.cursors) {
    const Seconds own_need = cursor->need_beyond(ring.head);
    if (own_need == kParked || ring.feed_serves(own_need)) continue;
    const Viewer& viewer = *cursor->rides.front().viewer;
    if (cursor->is_claim()) {
      if (ring.head > cursor->from + kTiny) continue;  // what it has caught is still of use
      merger_.call_off(*cursor, now, now + kAskAgainAfter);
      return true;
    }
    const Wish* wish = wish_of(*cursor);
    if (wish == nullptr && now < ring.ask_after) continue;
    const bool pressing = is_hungry(ring.head - (own_need - kLead), now);
    const Priority playing = pressing ? Priority::kFailover : Priority::kControl;
    priority = std::min(priority.value_or(Priority::kNewcomer),
                        wish != nullptr ? wish->priority : playing);
    if (wish != nullptr && own_feed(viewer) != FeedId{}) replaces = own_feed(viewer);
  }
  if (!priority || merger_.ask(ring, kForever, *priority, replaces, now)) return false;
  go_without(ring, *priority, false, now);
  return true;
}

void AccessPolicy::State::count_merges(const Ring& ring, Seconds now) {
  // News of the streams that a resume could merge into has come by then.
  constexpr Seconds kVerdictAfter = 1.0;
  for (const auto& cursor : ring.cursors) {
    for (const Ride& ride : cursor->rides) {
      Viewer& viewer = *ride.viewer;
      if (!viewer.split_at || viewer.main != cursor.get() || !viewer.claims.empty() ||
          viewer.patch != nullptr) {
        continue;
      }
      if (!leads(ring, ride) || cursor->rides.size() > 1) {
        ++merges_;
        if (merge_times_.size() < kMostMergeTimes) merge_times_.push_back(now - *viewer.split_at);
      } else if (now >= *viewer.split_at + kVerdictAfter) {
        ++merges_failed_;
      } else {
        continue;
      }
      viewer.split_at.reset();
    }
  }
}

void AccessPolicy::State::shed(Seconds now) {
  constexpr double kShedTo = 0.997;
  std::vector<Ring*> rings;
  for (const auto& [id, film] : films_) {
    for (const auto& ring : film.rings) rings.push_back(ring.get());
  }
  merger_.shed(rings, rings_.held(now) - kShedTo * rings_.limit(), now);
  shed_after_ = now + kShedEvery;
  while (Ring* ring = rings_.due(now)) tend(*ring, now);
}

}  // namespace kvod::sharing
