#pragma once

#include <functional>
#include <map>
#include <optional>

#include "service/access/registry_client.h"
#include "service/store/session_store.h"

namespace kvod::access {

// Reads a screen's grant from the store, for an opening that must not wait for a store that is
// down.
class GrantLookup {
 public:
  // A grant ends when its screen goes on to another film. A box that was dead by then has not said
  // so, and only the household's other films show it. Reading those costs far more.
  enum class Scope : std::uint8_t {
    kThisFilm,
    kEveryFilm,
    kEveryWitness,  // and the servers, which may have heard of a close that the store has not
  };
  struct Search {
    ScreenId screen;
    TitleId film{};
    TitleId title{};
    Scope scope{};
    // A server's word, which stands unless the store knows of that session or a later one.
    std::optional<store::StoredGrant> found;
    std::optional<auth::Grant> shown;  // by the box, with a signature that holds
    bool ends_with_its_film = false;   // otherwise a player may go back from the end

    void widen_to(Scope least) { scope = std::max(scope, least); }
  };
  enum class Reply : std::uint8_t {
    kWhole,
    kWitness,  // the store is silent, but a server that can have missed no close says it is open
    kSilence,  // which does not show that a grant is open
  };
  // Called once, later, with what has been found by then.
  using Done = std::function<void(Time, Reply, const std::optional<store::StoredGrant>&)>;

  GrantLookup(store::SessionStore& store, RegistryClient& registry)
      : store_(store), registry_(registry) {}

  void ask(Time now, const Search& search, Done done);
  void advance(Time now);  // needs no deadline: a node wakes for each beacon

 private:
  struct Question {
    Time asked;
    Search search;
    Done done;
  };

  void hear(Time now, std::uint64_t number, const store::Recalled& recalled);
  void hear(Time now, std::uint64_t number, const std::vector<store::Position>& positions);
  void settle(Time now, std::uint64_t number, Reply reply = Reply::kWhole);

  store::SessionStore& store_;
  RegistryClient& registry_;
  std::map<std::uint64_t, Question> open_;  // by number, so the oldest is first
  std::uint64_t numbered_ = 0;
};

}  // namespace kvod::access
