#pragma once

#include "client/box/box.h"
#include "dice.h"
#include "film/media/generated.h"
#include "film/media/shelf.h"
#include "protocol/auth/keys.h"
#include "service/access/access_node.h"
#include "service/server/server.h"
#include "service/store/memory_store.h"
#include "wires.h"

namespace kvod::fuzz {

// Two servers, an access node and some boxes, all the production logic.
class SmallCluster : media::Shelf {
 public:
  struct Viewer : box::Observer {
    Viewer(SmallCluster& cluster, SubscriberId subscriber);

    void presented(const box::FrameRun& run) override { frames += run.last - run.first + 1; }
    void gap(Time /*now*/, FrameIndex /*first*/, FrameIndex /*count*/,
             std::string_view /*reason*/) override {
      ++hiccups;
    }
    void stalled(Time /*now*/, FrameIndex /*frame*/, Duration /*held*/) override { ++hiccups; }

    Wires::Host& host;
    box::Box box;
    FrameIndex frames = 0;
    int hiccups = 0;
  };

  SmallCluster();

  Viewer& add_viewer();
  // Presses one key of the remote, or opens film-1 or film-2.
  void press(Dice& dice, Viewer& viewer);

  const auth::Keys keys = auth::Keys::from_seed(1);
  Wires wires;
  Wires::Host& node_host = wires.add_host();
  std::vector<Wires::Host*> server_hosts;

 private:
  bool holds(TitleId title) const override { return catalog_.find(title) != nullptr; }
  void read(wire::BlockName name, std::function<void(Time, wire::BlockRef)> done) override;

  media::GeneratedCatalog catalog_;
  Directory directory_;
  store::MemoryStore store_;
  store::MemoryStore::Client store_client_{store_};
  std::deque<server::Server> servers_;
  std::optional<access::AccessNode> node_;
  std::deque<Viewer> viewers_;
};

}  // namespace kvod::fuzz
