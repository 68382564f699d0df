#include "service/sharing/access_policy.h"

#include "service/sharing/access/access_state.h"

namespace kvod::sharing {

AccessPolicy::AccessPolicy(AccessLimits limits, Streams& streams, AccessEffects& effects)
    : state_(std::make_unique<State>(limits, streams, effects)) {}
AccessPolicy::~AccessPolicy() = default;

// An event applies to a state that is up to date, and its consequences follow before returning.
template <typename Event>
void AccessPolicy::apply(Seconds now, const Event& event) {
  if (state_->deadline() <= now) state_->advance(now);
  event(*state_);
  state_->advance(now);
}

void AccessPolicy::open(Seconds now, ViewerId viewer, const Title& title, Standing standing,
                        const Control& control) {
  apply(now, [&](State& state) { state.open(now, viewer, title, standing, control); });
}
void AccessPolicy::control(Seconds now, ViewerId viewer, const Control& control) {
  apply(now, [&](State& state) { state.control(now, viewer, control); });
}
void AccessPolicy::correct(Seconds now, ViewerId viewer, Seconds position) {
  apply(now, [&](State& state) { state.correct(now, viewer, position); });
}
void AccessPolicy::close(Seconds now, ViewerId viewer) {
  apply(now, [&](State& state) { state.close(now, viewer); });
}
void AccessPolicy::server_up(Seconds now, ServerId server) {
  apply(now, [&](State& state) { state.server_up(now, server); });
}
void AccessPolicy::server_down(Seconds now, ServerId server) {
  apply(now, [&](State& state) { state.server_down(now, server); });
}
void AccessPolicy::avoid(Seconds now, ServerId server, TitleId title) {
  apply(now, [&](State& state) { state.avoid(now, server, title); });
}
void AccessPolicy::receive(Seconds now, ServerId server, const ToAccess& message) {
  apply(now, [&](State& state) {
    std::visit([&](const auto& body) { state.on(now, server, body); }, message);
  });
}
void AccessPolicy::advance(Seconds now) { state_->advance(now); }
Seconds AccessPolicy::deadline() const { return state_->deadline(); }

std::vector<RingView> AccessPolicy::rings(TitleId title, Seconds now) const {
  std::vector<RingView> views;
  const auto found = state_->films_.find(title);
  if (found == state_->films_.end()) return views;
  for (const auto& ring : found->second.rings) {
    RingView& view = views.emplace_back(RingView{.held = {ring->tail_at(now), ring->head_at(now)}});
    if (ring->feed && !ring->feed->lost) {
      view.server = ring->feed->server;
      view.stream = ring->feed->stream;
    }
  }
  return views;
}

std::optional<ViewerView> AccessPolicy::view(ViewerId id, Seconds now) const {
  const auto found = state_->viewers_.find(id);
  if (found == state_->viewers_.end()) return std::nullopt;
  const Viewer& viewer = found->second;
  ViewerView view{.title = viewer.film->id,
                  .mode = viewer.mode,
                  .position = std::min(viewer.position(now), viewer.film->length),
                  .waiting = viewer.wish.has_value(),
                  .merging = !viewer.claims.empty() || viewer.patch != nullptr};
  const auto sent = [&](Cursor& cursor) {
    const Span span = cursor.ride_of(viewer).span;
    const Seconds reached = std::min(cursor.at(now), cursor.ring->head_at(now));
    return Span{span.from, std::clamp(reached, span.from, span.until)};
  };
  // A playing viewer's main ride is over only when the whole film has been sent.
  view.sent_until = viewer.mode == Mode::kPlay ? viewer.film->length : view.position;
  if (viewer.wish && viewer.wish->lent) view.sent_until = viewer.wish->since + viewer.picture;
  const std::optional<Feed>* feed = &viewer.scan;
  if (viewer.main != nullptr) {
    view.sent_until = sent(*viewer.main).until;
    view.fellow_riders = viewer.main->rides.size() - 1;
    if (viewer.mode != Mode::kScan) feed = &viewer.main->ring->feed;
  }
  if (viewer.patch != nullptr) {
    view.sent_ahead = {viewer.patch->ride_of(viewer).span.until, view.sent_until};
    view.sent_until = sent(*viewer.patch).until;
  }
  if (*feed && !(*feed)->lost) {
    view.server = (*feed)->server;
    view.stream = (*feed)->stream;
  }
  return view;
}

bool AccessPolicy::crowded_out(ViewerId id) const {
  const auto found = state_->viewers_.find(id);
  return found != state_->viewers_.end() && found->second.wish && found->second.wish->crowded_out;
}

std::vector<ViewerId> AccessPolicy::viewers_of(TitleId title) const {
  std::vector<ViewerId> ids;
  for (const auto& [id, viewer] : state_->viewers_) {
    if (viewer.film->id == title) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

AccessFigures AccessPolicy::figures(Seconds now) const {
  return {.viewers = state_->viewers_.size(),
          .waiting_controls = state_->controls_.waiting(),
          .reserved_streams = state_->plant_.reserved(),
          .feeds = state_->feeds_.count(),
          .buffered = std::max(0.0, state_->rings_.held(now)),
          .stream_worth = state_->price_.stream_worth(),
          .merges = state_->merges_,
          .merges_failed = state_->merges_failed_,
          .delayed_controls = state_->controls_.delayed()};
}

std::size_t AccessPolicy::bookkeeping() const {
  std::size_t bytes = state_->viewers_.size() * sizeof(Viewer);
  for (const auto& [id, film] : state_->films_) {
    bytes += sizeof(Film) + film.streams.capacity() * sizeof(KnownStream);
    for (const auto& ring : film.rings) {
      bytes += sizeof(Ring) + ring->cursors.size() * sizeof(Cursor);
    }
  }
  return bytes;
}

std::vector<Seconds> AccessPolicy::take_merge_times() {
  return std::exchange(state_->merge_times_, {});
}

}  // namespace kvod::sharing
