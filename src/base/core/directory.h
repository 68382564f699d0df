#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/core/address.h"
#include "base/core/level.h"
#include "base/core/title.h"

namespace kvod {

struct Inventory;

// What the cluster consists of: its titles and nodes. A shell keeps it up to date, on the thread
// of the logic that reads it.
class Directory {
 public:
  struct AccessEntry {
    Address address;   // where boxes reach it
    Address beacon;    // the group on which it says that it is alive
    std::string hub;   // boxes reach only the nodes of one hub
    std::string site;  // may be empty
  };

  void put(Title title);
  void erase(TitleId id);
  const Title* find(TitleId id) const;
  // Also one of the last titles to be erased, whose viewers may have a place left to save.
  const Title* find_even_if_erased(TitleId id) const;
  TitleId edition_of(TitleId asset) const;  // the asset itself, if it is not listed
  // Names are found in any Unicode normal form. A name or a film leads only to main assets.
  const Title* find(std::string_view name) const;                    // never a retired one
  std::vector<const Title*> all_named(std::string_view name) const;  // the retired ones last
  const Title* current_edition(FilmKey film) const;  // the one on view, or else the last that was
  const Title* find_by_viewings(FilmKey film) const { return current_edition(film); }
  const std::unordered_map<TitleId, Title>& titles() const { return titles_; }  // every asset
  std::vector<Title> on_offer() const;  // those that are not retired, in order of name

  // Who serves a title now, best first: the servers that have it, up to the number that it should
  // have, or all of them for a live edition. If none says that it has, as for a generated film,
  // those that should.
  std::vector<ServerId> holders(TitleId id) const;

  // Every server, best first: by rendezvous hashing, but with no site twice before all have had
  // their turn. So one more copy, or one more server, moves as little as can be.
  std::vector<ServerId> rank_servers(TitleId id, std::size_t most = SIZE_MAX) const;
  // The first of them, on which the title belongs: as many as the operator or demand asks for,
  // and a stand-in for each that cannot take it now.
  std::vector<ServerId> keepers(TitleId id) const;
  // The servers that say that they have it whole, in order of id.
  std::vector<ServerId> copies_of(TitleId id) const;
  // Whether no server has the edition's main asset, or none has one of its renditions.
  bool lacks_an_asset_of(const Title& edition) const;
  // Whether no server has this asset, though another of its edition could stand in for it.
  bool is_a_lost_variant(const Title& asset) const;
  // How much of the cluster the title takes, in whole servers.
  double load_of(TitleId id) const;

  // Takes over what the servers in `newer` say of themselves, and remembers the word of the rest.
  void learn_of_servers(const Directory& newer);

  // The access nodes that share a hub with `node`, which is among them, in order of id.
  std::vector<AccessId> hub_of(AccessId node) const;

  Level level = Level::kFirst;  // nodes learn of a raise at different times
  std::map<ServerId, Address> servers;
  std::map<ServerId, std::string> sites;  // a server with none is a site of its own
  std::map<ServerId, std::shared_ptr<const Inventory>> inventories;
  std::map<AccessId, AccessEntry> access_nodes;
  std::set<TitleId> purged;     // every title that was ever erased on purpose
  bool has_old_titles = false;  // the store still has them as an earlier release wrote them
  bool site_room = true;        // as in the cluster file

 private:
  std::size_t copies_wanted(TitleId id) const;
  void unlist(const Title& title);
  std::vector<ServerId> best_of(TitleId id, std::vector<ServerId> some, std::size_t most) const;

  std::unordered_map<TitleId, Title> titles_;
  std::deque<Title> erased_;  // oldest first
  std::multimap<FilmKey, TitleId> by_film_;
  std::map<std::string, TitleId, std::less<>> by_name_;
  std::multimap<std::string, TitleId> by_canonical_name_;  // the retired ones too
};

}  // namespace kvod
