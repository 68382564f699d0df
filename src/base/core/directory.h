#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "base/core/address.h"
#include "base/core/title.h"

namespace kvod {

// What the cluster consists of: its titles and nodes. A shell keeps it up to date, on the thread
// of the logic that reads it.
class Directory {
 public:
  struct AccessEntry {
    Address address;  // where boxes reach it
    Address beacon;   // the group on which it says that it is alive
    std::string hub;  // boxes reach only the nodes of one hub
  };

  void put(Title title);
  void erase(TitleId id);
  const Title* find(TitleId id) const;
  const Title* find(std::string_view name) const;  // never a retired one
  const std::unordered_map<TitleId, Title>& titles() const { return titles_; }
  std::vector<Title> on_offer() const;  // those that are not retired, in order of name

  // Every server, best first, by rendezvous hashing.
  std::vector<ServerId> rank_servers(TitleId id, std::size_t most = SIZE_MAX) const;
  // The first of them, which viewers are sent to: three, for a title that is not yet published.
  std::vector<ServerId> holders(TitleId id) const;
  // Those, and then any that are to become holders once they have a copy.
  std::vector<ServerId> keepers(TitleId id) const;

  // The access nodes that share a hub with `node`, which is among them, in order of id.
  std::vector<AccessId> hub_of(AccessId node) const;

  std::map<ServerId, Address> servers;
  std::map<AccessId, AccessEntry> access_nodes;
  std::set<TitleId> purged;  // every title that was ever erased on purpose

 private:
  std::unordered_map<TitleId, Title> titles_;
  std::map<std::string, TitleId, std::less<>> by_name_;
};

}  // namespace kvod
