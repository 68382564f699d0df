#pragma once

#include "client/gateway/hls/playlist.h"

// The manifest of DASH (ISO/IEC 23009-1). It names the same segments as HLS in fragmented MP4.
namespace kvod::gateway::hls {

struct ManifestTerms {
  struct Growth {
    Date available_from;  // so that a segment can be had once its length has passed
    Date now;
  };

  double kbps = 0;          // of one stream
  std::string folder;       // leads to the viewing's other resources
  std::string licence_url;  // for ClearKey; players take no relative one
  Seconds start = 0;
  std::optional<Growth> growth;  // while the title is being recorded
};

std::string dash_manifest(const Title& title, const ManifestTerms& terms);

}  // namespace kvod::gateway::hls
