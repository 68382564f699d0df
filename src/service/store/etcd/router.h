#pragma once

#include <functional>
#include <map>

#include "service/store/etcd/client.h"
#include "service/store/slices/slice_map.h"

namespace kvod::store {

// Takes blocking work on subscribers to the groups that serve them. It needs only those groups, so
// one that is down holds up no other's subscribers. Use it on one thread.
//
// Work is given a client that holds its group's deed. It is begun again if the deed changes, so it
// must be harmless to repeat.
class Router {
 public:
  // Called before each piece of work, which it may forbid by throwing.
  using Vet = std::function<void(Client&)>;

  // `config` may be any group's.
  Router(const StoreConfig& config, Duration patience, std::stop_token stop = {}, Vet vet = {});

  // Throws Error if no group is found to serve the slice within `patience`.
  template <typename Work>
  auto in_slice(int slice, const Work& work) {
    while (true) {
      try {
        return work(client_for(slice));
      } catch (const Moved& moved) {
        map_.hear(moved.deed);
      }
    }
  }
  template <typename Work>
  auto for_subscriber(SubscriberId subscriber, const Work& work) {
    return in_slice(slice_of(subscriber), work);
  }
  // Each slice is among the `slices` of exactly one call that returns.
  void in_every_slice(const std::function<void(Client&, const Slices& slices)>& work);

  using Read = std::function<std::vector<Entry>(Client&)>;
  // What `read` finds of each slice in the group that serves it, in the order of the keys.
  std::vector<Entry> gather(const Read& read);
  std::vector<Entry> read_all(const Json& range);

 private:
  Client& client_for(int slice);
  Client& client_of(std::uint32_t group);
  void seek_owner(int slice, Time give_up);

  StoreConfig config_;
  Duration patience_;
  std::stop_token stop_;
  Vet vet_;
  SliceMap map_;
  bool may_lack_groups_;  // it knows of one, and has yet to ask that
  std::map<std::uint32_t, Client> clients_;
};

// Whether the client may write this key. Others are parts of a copy, to be passed over.
bool serves(const Client& client, std::string_view key);
// Has a client of the group `config` hold the deed that is stored now.
void hold_own_deed(Client& client, const StoreConfig& config);

}  // namespace kvod::store
