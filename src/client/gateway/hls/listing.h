#pragma once

#include "client/gateway/hls/tracker.h"

namespace kvod::gateway::hls {

// What one viewing's playlists and manifest list, as a programme goes on.
class Listing {
 public:
  // Keeps the references.
  Listing(const Title& title, double kbps, const std::string& folder, const PlayerSession& session);

  SegmentIndex recorded(Time now) const;
  bool awaits_the_end(Time now, const Resource& resource) const;
  // The tracker is told where a new player is sent.
  Answer playlist(Time now, const Request& request, Tracker& tracker) const;

 private:
  Answer entrance(Time now, const Request& request, const std::string& folder, Start start) const;

  const Title& title_;
  Segments segments_;
  double kbps_;
  const std::string& folder_;
  const PlayerSession& session_;
};

}  // namespace kvod::gateway::hls
