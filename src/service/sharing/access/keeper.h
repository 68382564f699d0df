#pragma once

#include "service/sharing/access/buffer_price.h"
#include "service/sharing/access/feeds.h"

namespace kvod::sharing {

// More than so many viewers in one second of a film are not there by chance.
inline constexpr int kCrowd = 8;

// Decides what the synch buffer keeps for viewers who have yet to ask: the places where they land,
// the film behind a crowd, all that passes of a title that is watched enough, and all of a title
// whose crowd could swamp its servers by scattering.
class Keeper {
 public:
  Keeper(const AccessLimits& limits, const BufferPrice& price, const Servers& servers, Feeds& feeds)
      : limits_(limits), price_(price), servers_(servers), feeds_(feeds) {}

  // A viewer begins to play here, with nothing in hand.
  void land(Film& film, BlockIndex block, Time now);
  // Brings `kept` and `whole` up to date, and orders the film that the node lacks for them.
  void resize(Film& film, const Extent& extent);
  void review(Film& film, Time now);
  // How much to keep behind so many viewers who sit together.
  Seconds history(const Film& film, int crowd) const;

  // The buffer that a title's scan track takes so far, where it is kept.
  static ByteCount scan_track(const Film& film);

 private:
  bool wants_whole(const Film& film) const;
  bool is_worth_retaining(const Film& film) const;
  BlockSet landing_places(Film& film, Time now) const;
  void fill(Film& film, Time now);
  void take_in_passing(Film& film, BlockSet missing, double most_streams, Time now);

  const AccessLimits& limits_;
  const BufferPrice& price_;
  const Servers& servers_;
  Feeds& feeds_;
  ByteCount wholes_;
  ByteCount retained_;
};

}  // namespace kvod::sharing
