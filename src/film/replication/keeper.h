#pragma once

#include <mutex>
#include <set>

#include "film/replication/peer.h"
#include "film/replication/placement_watch.h"
#include "film/replication/replicator.h"
#include "film/replication/throttle.h"

namespace kvod::replication {

// Whether the title is listed, and `server` is among its keepers.
bool belongs_on(ServerId server, const Directory& directory, TitleId title);
// Whether the title is on view and belongs on `server`, but no server says that it has it whole.
bool is_lost_to(ServerId server, const Directory& directory, TitleId title);

// Decides which films one server fetches and which it deletes.
class Keeper {
 public:
  // A copy that others have taken over stays this long, so that its streams can move.
  static constexpr Duration kSurplusGrace = std::chrono::minutes(10);
  // A film that the catalog does not name may be an ingest in progress, or the catalog may be
  // waiting for a restore.
  static constexpr Duration kUnknownGrace = std::chrono::days(14);
  static constexpr Duration kFirstRetry = std::chrono::seconds(2);
  static constexpr Duration kLongestRetry = std::chrono::minutes(10);

  Keeper(const Config& config, media::AssetFolder& assets) : config_(config), assets_(assets) {}

  // Works out which films belong here, so that no round walks the catalog. Call it after each
  // change to the directory, which names only titles that have assets. `changed` has those that
  // were put or erased.
  void follow(const Directory& directory, std::span<const TitleId> changed);
  // One round. A film takes minutes to fetch,
  // or to be verified before its surplus copy goes, and the directory may change meanwhile. So the
  // round ends with the first, and returns true.
  bool tend(const Directory& directory, Time now, Throttle& throttle);

  Counters counters() const;  // from any thread

 private:
  struct Retry {
    Time at;
    Duration wait{};
    std::vector<ServerId> copies;  // at the last try; a change is worth another at once
  };

  std::vector<TitleId> drop_unlisted(const Directory& directory, Time now);
  bool drop_surplus(const Directory& directory, TitleId title, Peers& peers, Throttle& throttle);
  bool drop(TitleId title);
  std::vector<TitleId> find_missing(const Directory& directory) const;
  std::vector<ServerId> sources_of(const Directory& directory, TitleId title) const;
  bool fetch(const Directory& directory, TitleId title, Time now, Peers& peers, Throttle& throttle);
  void take_count(const std::vector<TitleId>& missing);

  Config config_;
  media::AssetFolder& assets_;
  PlacementWatch placement_;
  std::set<TitleId> belonging_;
  std::map<TitleId, Retry> retries_;
  std::map<TitleId, Time> unwanted_since_;
  mutable std::mutex mutex_;
  Counters counters_;
};

}  // namespace kvod::replication
