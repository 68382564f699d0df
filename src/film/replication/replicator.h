#pragma once

#include <memory>
#include <span>

#include "base/core/directory.h"
#include "film/media/asset_folder.h"
#include "film/media/generated.h"
#include "film/replication/film_service.h"
#include "protocol/auth/keys.h"

namespace kvod::replication {

struct Config {
  ServerId self{};
  Address address;  // the server's own, as in the directory
  auth::Keys keys;
  double refill_bytes_per_s = 50e6;
  double scrub_bytes_per_s = 10e6;  // 3 TB in three and a half days
  RecordingsDoor recordings;
};

struct Counters {
  std::size_t missing = 0;  // films that this server should hold and does not
  std::uint64_t refilled = 0;
  std::uint64_t dropped = 0;
};

// Keeps one server's folder as the directory says it should be, on threads of its own: it takes
// uploads, lends blocks to peers, scans, scrubs, refills, and drops what others now hold.
class Replicator {
 public:
  // Keeps the references. Throws Error if it cannot listen.
  Replicator(const Config& config, media::AssetFolder& assets,
             const media::GeneratedCatalog& generated);
  ~Replicator();

  // Call whenever the directory has changed, with the titles that were put or erased. Nothing is
  // fetched or dropped before the first call.
  void follow(const Directory& directory, std::span<const TitleId> changed);

  // How much of the server's budget its viewers leave unused. Copies are sent out of that.
  void set_spare(double bytes_per_s);

  Counters counters() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace kvod::replication
