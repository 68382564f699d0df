#pragma once

#include "base/core/directory.h"
#include "film/ingest/ingest.h"

namespace kvod::capture {

// What a recorder knows of itself and its cluster.
struct Site {
  std::uint32_t recorder = 0;
  std::uint32_t ip = 0;
  std::filesystem::path folder;  // for its spools
  ingest::Destination cluster;
  Directory in_file;  // the nodes of the cluster file
  // A retired title, as by a viewer. It blocks, and is for one thread.
  std::function<bool(const Title&)> is_still_needed;
  // For any thread. It is empty until the store's members have told the date. A recorder only
  // listens until then, since by a wrong clock it would record slates, or erase a title early.
  std::function<std::optional<Date>()> agreed_date;

  Date date() const { return agreed_date().value(); }
};

}  // namespace kvod::capture
