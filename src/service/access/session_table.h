#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <ranges>

#include "base/core/random.h"
#include "service/access/doorways.h"
#include "service/access/session.h"

namespace kvod::access {

// Holds a node's sessions, one for each screen, and tells each box's lane which one it has.
class SessionTable {
 public:
  explicit SessionTable(Doorways& doorways) : doorways_(doorways) {}

  // The screen must have no session.
  Session& add(const auth::Caller& caller, std::uint64_t id, TitleId title);
  void remove(const Session& session);
  // The session goes on with another asset, as a new viewer.
  void change_title(Session& session, TitleId title);

  // The caller's session, if it has that id.
  Session* find(const auth::Caller& caller, std::uint64_t id) const;
  // The same, for a request that the box made of its own accord, which is a sign of life.
  Session* visit(Time now, const auth::Caller& caller, std::uint64_t id);
  Session* find(ScreenId screen) const;
  Session* find(ViewerId viewer);
  const Session* find(ViewerId viewer) const;
  Session& at(ViewerId viewer) { return *sessions_.at(viewer); }
  std::vector<const Session*> all_of(SubscriberId subscriber) const;
  // Any one, or null if there is none.
  const Session* draw(Random& random) const;

  auto all() const {
    return sessions_ |
           std::views::transform([](const auto& entry) -> Session& { return *entry.second; });
  }
  std::size_t size() const { return sessions_.size(); }
  std::map<TitleId, std::size_t> count_by_title() const;
  std::vector<ScreenId> screens() const;

 private:
  ViewerId number_on(std::size_t lane);

  Doorways& doorways_;
  absl::btree_map<ViewerId, std::unique_ptr<Session>> sessions_;
  absl::flat_hash_map<ScreenId, Session*> by_screen_;
  std::uint32_t viewers_numbered_ = 0;
};

}  // namespace kvod::access
