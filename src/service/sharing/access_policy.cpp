#include "service/sharing/access_policy.h"

#include "base/core/prefetch.h"
#include "service/sharing/access/state.h"

namespace kvod::sharing {

AccessPolicy::AccessPolicy(AccessLimits limits, Streams& streams, AccessEffects& effects)
    : state_(std::make_unique<State>(std::move(limits), streams, effects)) {}
AccessPolicy::~AccessPolicy() = default;

// An event applies to a state that is up to date, and its answers are given before returning.
template <typename Event>
void AccessPolicy::apply(Time now, const Event& event) {
  state_->begin(now);
  event(*state_);
  state_->finish(now);
}

template <typename Event>
void AccessPolicy::apply(Time now, ViewerId id, const Event& event) {
  if (Viewer* viewer = state_->find(id)) apply(now, [&](State& state) { event(state, *viewer); });
}

void AccessPolicy::open(Time now, ViewerId viewer, const Title& title, Standing standing,
                        const Box& box, const Command& command) {
  apply(now, [&](State& state) { state.open(now, viewer, title, standing, box, command); });
}
void AccessPolicy::control(Time now, ViewerId id, const Command& command) {
  apply(now, id, [&](State& state, Viewer& viewer) { state.control(now, viewer, command); });
}
void AccessPolicy::correct(Time now, ViewerId id, FrameIndex frame) {
  apply(now, id, [&](State& state, Viewer& viewer) { state.correct(now, viewer, frame); });
}
void AccessPolicy::note_hole(Time now, ViewerId id, BlockRange hole) {
  apply(now, id, [&](State& state, Viewer& viewer) { state.note_hole(now, viewer, hole); });
}
void AccessPolicy::follow_waiting(ViewerId id, std::uint32_t command, FrameIndex frame) {
  Viewer* viewer = state_->find(id);
  if (viewer == nullptr || !viewer->request || viewer->request->command.number != command) return;
  const Timeline& timeline = viewer->film->timeline;
  viewer->request->reached = timeline.time_of(std::min(frame, timeline.extent.last()));
}
void AccessPolicy::describe(Time now, ViewerId id, const Box& box) {
  apply(now, id, [&](State& state, Viewer& viewer) { state.describe(now, viewer, box); });
}
void AccessPolicy::close(Time now, ViewerId id) {
  apply(now, id, [&](State& state, Viewer& viewer) { state.close(now, viewer); });
}

void AccessPolicy::expect_back(Time now, ViewerId id) {
  if (const Viewer* viewer = state_->find(id)) state_->plant_.account().expect_back(*viewer, now);
}

void AccessPolicy::stood_still(Time now, Duration pause) {
  apply(now, [&](State& state) { state.stood_still(pause); });
}
void AccessPolicy::set_limits(Time now, const AccessLimits& limits) {
  apply(now, [&](State& state) { state.set_limits(now, limits); });
}
void AccessPolicy::fit_intake(Time now, Rate link) {
  if (link == Rate::unlimited() && !state_->feeds_.is_choked()) return;
  apply(now, [&](State& state) { state.fit_intake(now, link); });
}
void AccessPolicy::set_hears_groups(Time now, bool hears) {
  apply(now, [&](State& state) { state.set_hears_groups(now, hears); });
}
void AccessPolicy::set_resident(Time now, TitleId title, Track track, bool resident) {
  apply(now, [&](State& state) { state.set_resident(now, title, track, resident); });
}
void AccessPolicy::resize(Time now, const Title& title) {
  Film* film = state_->find(title.id);
  if (film == nullptr || film->timeline == title.timeline) return;
  apply(now, [&](State& state) {
    state.keeper_.resize(*film, title.timeline.extent);
    state.changed(*film, now);
  });
}
void AccessPolicy::fill(Time now, const Title& title, Track track, const BlockSet& blocks) {
  apply(now, [&](State& state) { state.fill(now, title, track, blocks, false); });
}

void AccessPolicy::fill_in_passing(Time now, const Title& title, const BlockSet& blocks) {
  apply(now, [&](State& state) { state.fill(now, title, Track::kPlay, blocks, true); });
}

// It has no effects yet, so it may come in the midst of anything that transport does.
void AccessPolicy::lose(Time now, TitleId title, BlockIndex block) {
  Film* film = state_->find(title);
  if (film == nullptr) return;
  film->forget(BlockRange{block, block + 1});
  state_->changed(*film, now);
}

void AccessPolicy::server_up(Time now, ServerId server) {
  apply(now, [&](State& state) { state.server_up(now, server); });
}
void AccessPolicy::server_down(Time now, ServerId server) {
  apply(now, [&](State& state) {
    state.servers_.down(server);
    for (Film* film : state.films()) state.leave_server(now, server, *film);
  });
}
void AccessPolicy::avoid(Time now, ServerId server, TitleId title) {
  apply(now, [&](State& state) {
    if (Film* film = state.find(title)) state.leave_server(now, server, *film);
  });
}
void AccessPolicy::set_trust(Time now, ServerId server, bool trusted) {
  apply(now, [&](State& state) {
    state.servers_.set_trust(server, trusted);
    if (trusted) return;
    for (Film* film : state.films()) state.leave_server(now, server, *film);
  });
}
void AccessPolicy::receive(Time now, ServerId server, const ToAccess& message) {
  apply(now, [&](State& state) {
    std::visit([&](const auto& body) { state.on(now, server, body); }, message);
  });
}
void AccessPolicy::advance(Time now) {
  apply(now, [&](State& state) { state.advance(now); });
}
Time AccessPolicy::deadline() const { return state_->deadline(); }

std::vector<BlockRange> AccessPolicy::held(TitleId title, Track track, Time now) const {
  const Film* film = state_->find(title);
  if (film == nullptr || film->is_resident(track)) return {};
  if (track == Track::kScan) return std::vector(film->whole ? 1 : 0, film->all());
  std::vector<BlockRange> runs;
  runs.reserve(film->holds.size());
  const Timeline timeline = film->timeline;  // a copy, so that its divisions can leave the loop
  for (const Hold& hold : film->holds) {
    const BlockRange run = hold.present(timeline, now, kLinger);
    if (!run.empty()) runs.push_back(run);
  }
  return runs;
}

std::vector<RingView> AccessPolicy::rings(TitleId title, Track track, Time now) const {
  std::vector<RingView> views;
  const Film* film = state_->find(title);
  if (film == nullptr) return views;
  BlockSet blocks;
  for (const BlockRange run : held(title, track, now)) blocks.insert(run);
  for (const BlockRange run : blocks) views.push_back({run});
  for (const Feed& feed : film->feeds) {
    if (feed.state != Feed::State::kGranted || feed.track != track) continue;
    const BlockIndex last = film->coming(feed.phase, now).from - 1;
    const auto ring = std::ranges::upper_bound(
        views, last, {}, [](const RingView& view) { return view.held.until; });
    if (ring != views.end() && ring->held.contains(last)) {
      *ring = {ring->held, feed.server, feed.stream};
    }
  }
  return views;
}

std::vector<Reading> AccessPolicy::readings(TitleId title, BlockSet overdue, Time now) const {
  std::vector<Reading> readings;
  for (const BlockRange run : overdue) readings.push_back({run, now});
  const Film* film = state_->find(title);
  if (film == nullptr) return readings;
  const Duration each = to_duration(film->timeline.block_length());
  BlockSet listed = std::move(overdue);
  for (const VirtualStream& stream : film->streams) {
    const BlockSet blocks = (stream.lease.blocks() & film->coming(stream.phase, now)) - listed;
    for (const BlockRange run : blocks) {
      readings.push_back({run, due_at(film->timeline, stream.phase, run.from), each});
    }
    listed.insert(blocks);
  }
  std::ranges::sort(readings, {}, [](const Reading& reading) { return reading.blocks.from; });
  return readings;
}

std::optional<ViewerView> AccessPolicy::view(ViewerId id, Time now) const {
  const Viewer* viewer = state_->find(id);
  if (viewer == nullptr) return std::nullopt;
  const Film& film = *viewer->film;
  ViewerView view{.title = film.id,
                  .mode = viewer->mode,
                  .position = std::min(viewer->position(now), film.timeline.length()),
                  .sent = BlockSet(film.all()) - viewer->lacking,
                  .waiting = viewer->request.has_value()};
  if (viewer->command == 0) view.sent = {};
  int running = 0;
  for (const Ride& ride : viewer->route) {
    const BlockRange coming = film.coming(ride.phase, now);
    view.sent.insert(ride.blocks - coming);
    if (!ride.blocks.intersects(coming)) continue;
    view.merging = ++running > 1;
    const auto riders = film.streams[film.stream_index(ride.phase, *viewer)].riders;
    view.fellow_riders = std::max<std::size_t>(view.fellow_riders, riders - 1);
  }
  return view;
}

const Timeline* AccessPolicy::timeline_of(ViewerId id) const {
  const Viewer* viewer = state_->find(id);
  return viewer == nullptr ? nullptr : &viewer->film->timeline;
}

FeedView AccessPolicy::feed_of(ViewerId id) const {
  const Viewer* viewer = state_->find(id);
  if (viewer == nullptr) return {};
  const Feed* source = Feeds::nearest_to(*viewer);
  return source == nullptr ? FeedView{} : FeedView{source->server, source->stream};
}

bool AccessPolicy::hears(AccessId peer, Time now) const {
  return state_->plant_.hub().hears(peer, now);
}

// A node that has lost capacity is itself the likelier cause, and must not hold its boxes.
bool AccessPolicy::servers_are_swamped(Time now) const {
  return state_->servers_.are_swamped(now) && state_->limits_.impairment <= Rate{};
}

bool AccessPolicy::peers_have_time(Time now) const {
  return state_->plant_.hub().peers_have_time(now);
}

bool AccessPolicy::peers_take_newcomers(Time now) const {
  return state_->plant_.hub().peers_take_newcomers(now);
}

AccessPolicy::SpareTime AccessPolicy::spare_time(Rate contended) const {
  const Plant& plant = state_->plant_;
  Occupancy own = plant.occupancy();
  own.processors = contended;
  return {.for_newcomers = plant.hub().slack(own, Priority::kNewcomer).time.least() > Rate{},
          .for_homecomings = time_beside_present(own) > Rate{}};
}

void AccessPolicy::prefetch(ViewerId id) const {
  if (const Viewer* viewer = state_->find(id)) kvod::prefetch(viewer, sizeof(Viewer));
}

bool AccessPolicy::crowded_out(ViewerId id) const {
  const Viewer* viewer = state_->find(id);
  return viewer != nullptr && viewer->request && viewer->request->crowded_out;
}

std::vector<ViewerId> AccessPolicy::viewers_of(TitleId title) const {
  std::vector<ViewerId> ids;
  if (const Film* film = state_->find(title)) {
    for (const Viewer* viewer : film->viewers) ids.push_back(viewer->id);
  }
  std::ranges::sort(ids);
  return ids;
}

void AccessPolicy::for_each_viewer(const std::function<void(TitleId, Mode)>& visit) const {
  for (const auto& [id, film] : state_->films_) {
    for (const Viewer* viewer : film.viewers) visit(id, viewer->mode);
  }
}

BlockSet AccessPolicy::unfilled(TitleId title, Track track) const {
  const Film* film = state_->find(title);
  return film == nullptr ? BlockSet{} : film->unfilled[raw(track)];
}

AccessFigures AccessPolicy::figures(Time now) const {
  const capacity::Budget& budget = state_->plant_.budget();
  const Rate unleased = budget.streams() - budget.reserved() - budget.starting();
  return {.viewers = state_->viewers_.size(),
          .absent_viewers = state_->plant_.account().absences().screens(),
          .waiting_controls = state_->requests_.waiting(),
          .rushed = state_->work_.is_rushed(now),
          .reserved_streams = budget.reserved() + budget.starting(),
          .starting_streams = budget.starting(),
          .away_streams = state_->plant_.away(),
          .free_for_controls = std::max(Rate{}, state_->requests_.room()),
          .free_in_fair_share = std::max(
              Rate{}, std::min(unleased, state_->plant_.free_in_fair_share(Priority::kControl))),
          .only_on_flash = state_->servers_.short_of_backing_flash(),
          .exposure = state_->plant_.occupancy().exposure,
          .feeds = state_->feeds_.count(),
          .buffered = state_->memory_.held(now),
          .stream_worth = state_->price_.stream_worth(),
          .merges = state_->regrouper_.merges().merged(),
          .merges_failed = state_->regrouper_.merges().failed(),
          .delayed_controls = state_->requests_.delayed(),
          .waited = state_->requests_.waited(),
          .longest_turn = to_seconds(state_->work_.longest_turn())};
}

// Feeds that have yet to begin are worth leaving out only if the link may be nearly full.
Rate AccessPolicy::intake(Time now) const {
  if (const Rate most = state_->feeds_.intake();
      most < std::min(state_->limits_.streams, state_->limits_.intake) / 2 &&
      !state_->feeds_.is_choked()) {
    return most;
  }
  Rate flowing;
  for (const auto& [id, film] : state_->films_) flowing += Feeds::flowing(film, now);
  return flowing;
}

std::vector<TitleId> AccessPolicy::titles_fed() const {
  std::vector<TitleId> titles;
  for (const Film* film : state_->films()) {
    if (film->needs_servers() && !film->viewers.empty()) titles.push_back(film->id);
  }
  return titles;
}

Rate AccessPolicy::leased_in(const ServiceGroup& group) const {
  return state_->plant_.service_groups().leased(group);
}

std::size_t AccessPolicy::bookkeeping() const {
  std::size_t bytes = state_->viewers_.size() * sizeof(Viewer);
  for (const auto& [id, film] : state_->films_) {
    bytes += sizeof(Film) + film.streams.capacity() * sizeof(VirtualStream) +
             film.feeds.capacity() * sizeof(Feed) + film.offers.capacity() * sizeof(Offer) +
             film.holds.capacity() * sizeof(Hold);
  }
  return bytes;
}

std::vector<Seconds> AccessPolicy::take_merge_times() {
  return state_->regrouper_.merges().take_times();
}

}  // namespace kvod::sharing
