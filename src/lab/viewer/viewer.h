#pragma once

#include <memory>
#include <vector>

#include "base/core/address.h"
#include "base/core/bytes.h"
#include "base/core/footprint.h"
#include "base/core/key_ring.h"
#include "film/media/generated.h"
#include "lab/audience/script.h"
#include "lab/history/writer.h"
#include "lab/viewer/progress.h"
#include "protocol/wire/network.h"

namespace kvod::lab {

// What the viewers on one thread share. It must outlive them.
struct Stage {
  const Audience& audience;  // its catalog has the cluster's real ids
  const media::GeneratedCatalog& films;
  history::Writer& history;
  std::vector<Address> access_nodes;  // "access:N" is the N-th, and has AccessId N
  KeyRing token_key;                  // signs the viewers' tokens, as billing would
  SubscriberId first_subscriber{1};   // viewer 0's; the others follow
  Time origin;                        // when the run began, on the clock that viewers are given
  std::uint64_t entropy = 0;          // differs between runs that may meet the same cluster
  double verified_share = 1;          // of the seats, whose boxes open and verify their blocks
  Progress progress;
};

// The two directions of a seat's line. Only the first has a rate and a queue.
line::Line line_to_box(const Audience& audience, SeatIndex seat);
line::Line line_from_box(const Audience& audience, SeatIndex seat);

// One seat's simulated viewers, with their box. It follows the script, verifies every frame of a
// generated film, watches the box's budgets and records the history.
class Viewer final : public wire::Endpoint {
 public:
  // `line` is the one that brings it what `network` hears.
  Viewer(Stage& stage, SeatIndex seat, wire::Network& network, line::Line& line);
  ~Viewer() override;

  void receive(Time now, Address from, ByteView datagram) override;
  void receive_packets(Time now, Address from, const wire::Packets& packets) override;
  void advance(Time now) override;
  Time deadline() const override;
  Time deadline_amid_beacons() const;
  void outline(Footprint& footprint) const;
  // The run is over: closes the session in the history, and does nothing more.
  void finish(Time now);

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace kvod::lab
