#pragma once

#include <memory>
#include <vector>

#include "base/core/directory.h"
#include "base/core/key_ring.h"
#include "base/core/strain.h"
#include "base/core/trouble.h"
#include "film/media/shelf.h"
#include "protocol/auth/grant.h"
#include "protocol/transport/counters.h"
#include "protocol/wire/lanes.h"
#include "service/sharing/server_policy.h"

namespace kvod::server {

struct Config {
  ServerId id{};
  Rate streams;             // the most that it may send over any second
  double bitrate_kbps = 0;  // of one stream
  GroupRange groups;        // one for each stream that several nodes share
  KeyRing cluster_key;
  std::uint64_t seed = 0;  // must differ at each start
  // An earlier process may have spent the budget of the last second, so this one waits that out.
  bool restarted = false;
  wire::Lanes* lanes = nullptr;  // without any, its own thread sends the film
  // Seconds since 1970, for access nodes that have not reached the store.
  std::function<Seconds(Time now)> date = [](Time now) { return to_seconds(now); };
};

struct Status {
  bool draining = false;
  Rate budget;  // `load` has what it has found that it can send
  std::size_t nodes_up = 0;
  sharing::Load load;
  std::size_t streams = 0;
  std::size_t shared_streams = 0;
  std::size_t interaction_streams = 0;
  transport::Traffic sent;
  std::uint64_t feedback_datagrams = 0;  // asking for repair
  transport::Counters events;
};

// A stream server: sends the access nodes what its policy has reserved, and repairs it.
class Server final : public wire::Endpoint {
 public:
  // Keeps the references. Callbacks that `shelf` has not yet made must die with the server.
  Server(const Config& config, const Directory& directory, wire::Network& network,
         media::Shelf& shelf);
  ~Server() override;

  void receive(Time now, Address from, ByteView datagram) override;
  void advance(Time now) override;
  Time deadline() const override;

  // Asks the nodes to move their feeds to other servers. It is drained once nothing is reserved.
  void drain(Time now);
  void undrain();
  // The share of the time since the last call for which the busiest thread ran or waited to.
  void note_strain(Time now, const Strain& strain);

  void set_budget(Rate streams);

  Status status() const;
  Troubles troubles() const;
  std::vector<sharing::StreamView> streams_of(TitleId title, Time now) const;
  // Those whose admission it has witnessed, and whose close it has not.
  std::vector<std::pair<ScreenId, auth::Grant>> open_grants(TitleId edition) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace kvod::server
