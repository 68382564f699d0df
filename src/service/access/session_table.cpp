#include "service/access/session_table.h"

#include "base/core/error.h"

namespace kvod::access {

Session& SessionTable::add(const auth::Caller& caller, std::uint64_t id, TitleId title) {
  const ScreenId screen = caller.claim.screen_id();
  const std::size_t lane = doorways_.lane_of(screen.first);
  const ViewerId viewer = number_on(lane);
  Session& session = *(sessions_[viewer] = std::make_unique<Session>());
  ensure(by_screen_.emplace(screen, &session).second, "a screen has one session");
  session.viewer = viewer;
  session.id = id;
  session.caller = caller;
  session.title = title;
  doorways_.post(lane, Doorway::OpenSession{screen, id, caller.address, viewer, title});
  return session;
}

void SessionTable::remove(const Session& session) {
  const ScreenId screen = session.caller.claim.screen_id();
  doorways_.post(doorways_.lane_of(screen.first), Doorway::CloseSession{screen});
  by_screen_.erase(screen);
  sessions_.erase(ViewerId{session.viewer});
}

void SessionTable::change_title(Session& session, TitleId title) {
  const ScreenId screen = session.caller.claim.screen_id();
  const std::size_t lane = doorways_.lane_of(screen.first);
  const ViewerId viewer = number_on(lane);
  auto entry = sessions_.extract(std::exchange(session.viewer, viewer));
  sessions_[viewer] = std::move(entry.mapped());
  session.title = title;
  doorways_.post(lane,
                 Doorway::OpenSession{screen, session.id, session.caller.address, viewer, title});
}

// A viewer's number decides which lane sends its film, and that must be the lane that hears its
// box.
ViewerId SessionTable::number_on(std::size_t lane) {
  while (true) {
    const ViewerId next{++viewers_numbered_};
    if (transport::lane_of(sharing::rider_of(next), doorways_.size()) != lane) continue;
    if (next != ViewerId{} && !sessions_.contains(next)) return next;
  }
}

Session* SessionTable::find(const auth::Caller& caller, std::uint64_t id) const {
  Session* session = find(caller.claim.screen_id());
  const bool is_its =
      session != nullptr && session->id == id && session->caller.address == caller.address;
  return is_its ? session : nullptr;
}

Session* SessionTable::visit(Time now, const auth::Caller& caller, std::uint64_t id) {
  Session* session = find(caller, id);
  if (session == nullptr) return nullptr;
  session->caller = caller;
  session->heard = now;
  return session;
}

std::vector<const Session*> SessionTable::all_of(SubscriberId subscriber) const {
  std::vector<const Session*> found;
  for (int screen = 0; screen <= UINT8_MAX; ++screen) {
    if (const Session* session = find(ScreenId(subscriber, screen))) found.push_back(session);
  }
  return found;
}

Session* SessionTable::find(ScreenId screen) const {
  const auto found = by_screen_.find(screen);
  return found == by_screen_.end() ? nullptr : found->second;
}

Session* SessionTable::find(ViewerId viewer) {
  return const_cast<Session*>(std::as_const(*this).find(viewer));
}

const Session* SessionTable::find(ViewerId viewer) const {
  const auto found = sessions_.find(viewer);
  return found == sessions_.end() ? nullptr : found->second.get();
}

const Session* SessionTable::draw(Random& random) const {
  if (sessions_.empty()) return nullptr;
  const std::uint32_t first = raw(sessions_.begin()->first);
  const std::uint64_t span = raw(sessions_.rbegin()->first) - first;
  return sessions_.lower_bound(static_cast<ViewerId>(first + random.below(span + 1)))->second.get();
}

std::map<TitleId, std::size_t> SessionTable::count_by_title() const {
  std::map<TitleId, std::size_t> counts;
  for (const Session& session : all()) ++counts[session.title];
  return counts;
}

std::vector<ScreenId> SessionTable::screens() const {
  std::vector<ScreenId> screens;
  screens.reserve(by_screen_.size());
  for (const auto& [screen, session] : by_screen_) screens.push_back(screen);
  return screens;
}

}  // namespace kvod::access
