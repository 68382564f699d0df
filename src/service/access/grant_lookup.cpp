#include "service/access/grant_lookup.h"

#include "service/store/viewing_record.h"

namespace kvod::access {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(500);  // ten of the store's batches

// The end of an earlier session says nothing of the grant that is shown.
bool has_found_its_end(const GrantLookup::Search& search) {
  return search.found && !search.found->is_open() &&
         (!search.shown || search.found->session_began >= search.shown->began);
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
  auto& [screen, film, title, scope, found, shown, ends_with_its_film] = open_.at(number).search;
  const std::optional<store::StoredGrant>& stored = recalled.grant;
  if (stored && (!found || stored->session_began >= found->session_began)) found = stored;
  const store::SavedPlace* place = recalled.places.own(screen.second);
  if (ends_with_its_film && found && found->is_open() && place != nullptr &&
      place->place.finished && place->began >= found->session_began) {
    found->end = store::SessionEnd::kEnd;
  }
  if (scope == Scope::kThisFilm || !found || !found->is_open()) return settle(now, number);
  store_.list(screen.first,
              [this, number](Time then, const std::vector<store::Position>& positions) {
                if (open_.contains(number)) hear(then, number, positions);
              });
}

void GrantLookup::hear(Time now, std::uint64_t number,
                       const std::vector<store::Position>& positions) {
  Search& search = open_.at(number).search;
  std::optional<store::StoredGrant>& found = search.found;
  if (found &&
      store::has_gone_on(search.screen.second, search.film, found->session_began, positions)) {
    found->end = store::SessionEnd::kDisplaced;
  }
  settle(now, number);
}

void GrantLookup::settle(Time now, std::uint64_t number, Reply reply) {
  const Question question = std::move(open_.extract(number).mapped());
  const Search& search = question.search;
  if (search.scope != Scope::kEveryWitness || has_found_its_end(search)) {
    return question.done(now, reply, search.found);
  }
  // A store that is silent, or restored from a backup, may not know of a close that a server heard.
  const auto heard = [question, reply](Time then, RegistryClient::Verdict verdict,
                                       const store::StoredGrant& word) {
    Search result = question.search;
    std::optional<store::StoredGrant>& found = result.found;
    if (!word.is_open() && (!found || found->session_began <= word.session_began)) {
      if (!found) found = word;
      found->session_began = word.session_began;
      found->end = word.end;
      if (result.shown && result.shown->began == word.session_began) {
        found->viewing = result.shown->viewing;
      }
    }
    if (reply == Reply::kWhole || has_found_its_end(result)) {
      return question.done(then, Reply::kWhole, found);
    }
    const bool is_witnessed = verdict == RegistryClient::Verdict::kAdmitted;
    question.done(then, is_witnessed ? Reply::kWitness : Reply::kSilence, found);
  };
  using Quorum = RegistryClient::Quorum;
  registry_.ask(now, search.screen, search.title, heard,
                reply == Reply::kWhole ? Quorum::kAllThatAreUp : Quorum::kOfEveryTitle);
}

void GrantLookup::advance(Time now) {
  const store::StopList& list = store_.stop_list();
  for (auto next = open_.begin(); next != open_.end();) {
    const std::uint64_t number = next->first;
    const Question& question = next->second;
    if (list.is_stale_for(question.search.screen.first) || now >= question.asked + kPatience) {
      settle(now, number, Reply::kSilence);
    } else if (list.stale_slices.none()) {
      return;  // the rest were asked later
    }
    next = open_.upper_bound(number);
  }
}

}  // namespace kvod::access
