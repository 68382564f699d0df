#pragma once

#include "base/core/directory.h"
#include "film/ingest/ingest.h"

namespace kvod::capture {

// What a recorder knows of itself and its cluster.
struct Site {
  std::uint32_t recorder = 0;
  std::uint32_t ip = 0;
  ingest::Destination cluster;
  Directory in_file;           // the nodes of the cluster file
  std::function<Date()> date;  // for any thread
};

}  // namespace kvod::capture
