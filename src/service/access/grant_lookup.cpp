#include "service/access/grant_lookup.h"

namespace kvod::access {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(500);  // ten of the store's batches

// Another film was opened after the grant's session, and shown after this film was last shown.
bool has_gone_on(std::uint8_t screen, TitleId film, store::Date session_began,
                 const std::vector<store::Position>& positions) {
  store::Date here{};
  store::Date elsewhere{};
  for (const auto& [title, places] : positions) {
    const store::SavedPlace* place = places.own(screen);
    if (place == nullptr) continue;
    if (title == film) {
      here = place->reached;
    } else if (place->began > session_began) {
      elsewhere = std::max(elsewhere, place->reached);
    }
  }
  return elsewhere > here;
}

}  // namespace

void GrantLookup::ask(Time now, const Search& search, Done done) {
  open_[++numbered_] = {now, search, std::move(done)};
  store_.recall({search.screen.first, search.film}, search.screen.second,
                [this, number = numbered_](Time then, const store::Recalled& recalled) {
                  if (open_.contains(number)) hear(then, number, recalled);
                });
}

void GrantLookup::hear(Time now, std::uint64_t number, const store::Recalled& recalled) {
  auto& [screen, film, scope, found] = open_.at(number).search;
  const std::optional<store::StoredGrant>& stored = recalled.grant;
  if (stored && (!found || stored->session_began >= found->session_began)) found = stored;
  if (scope == Scope::kThisFilm || !found || !found->is_open()) return settle(now, number);
  store_.list(screen.first,
              [this, number](Time then, const std::vector<store::Position>& positions) {
                if (open_.contains(number)) hear(then, number, positions);
              });
}

void GrantLookup::hear(Time now, std::uint64_t number,
                       const std::vector<store::Position>& positions) {
  auto& [screen, film, scope, found] = open_.at(number).search;
  if (found && has_gone_on(screen.second, film, found->session_began, positions)) {
    found->end = store::SessionEnd::kDisplaced;
  }
  settle(now, number);
}

void GrantLookup::settle(Time now, std::uint64_t number, Reply reply) {
  const Question question = std::move(open_.extract(number).mapped());
  question.done(now, reply, question.search.found);
}

void GrantLookup::advance(Time now) {
  while (!open_.empty() &&
         (store_.stop_list().stale || now >= open_.begin()->second.asked + kPatience)) {
    settle(now, open_.begin()->first, Reply::kSilence);
  }
}

}  // namespace kvod::access
