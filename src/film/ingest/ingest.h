#pragma once

#include "film/ingest/decide.h"
#include "film/ingest/make_asset.h"
#include "protocol/auth/keys.h"
#include "service/store/store_config.h"

namespace kvod::ingest {

struct Destination {
  store::StoreConfig store;
  auth::Keys keys;
  std::size_t servers = 0;  // in the cluster file
  std::string time_zone;    // likewise; may be empty
};

// The zone of licences that give none: the cluster file's, or else the catalog's, which the first
// machine to ask gives it.
std::string zone_of_licences(const Destination& cluster);

// Whether a film that is not retired came with a licence window, or has one that has yet to end.
bool has_licensed_films(const Destination& cluster);

struct Request {
  std::filesystem::path file;
  Submission submission;  // but for its master and asset
  Limits limits;          // but for what the options decide
  store::MasterOptions options;
  std::optional<Destination> destination;  // without one, the asset is made and discarded
  std::string mark_of_keys;                // the destination's, by Receipt::mark_of
  bool disks_gone = false;              // says the operator, of those that servers are waiting for
  std::optional<store::Ladder> ladder;  // with none, a new edition has that of the one before
};

enum class Work { kCopied, kTranscoded, kAlreadyThere };

struct Outcome {
  Title title;
  Work work = Work::kCopied;
  std::vector<std::string> changes;  // as in Made, like the next
  std::string why_transcoded;
};

// Does what decide() says. It makes the asset, has three servers put it on disk, and only then
// publishes the title, so that an interruption at any point publishes nothing. A film whose every
// copy is lost is made again. `progress` is told the share of the film that is done. Throws Error.
// It does nothing, and returns nothing, while another ingest anywhere is working on that film.
std::optional<Outcome> ingest(const Request& request, const std::function<void(double)>& progress);

// Fetches a published film from its servers, and writes it as plain MPEG-TS. Throws Error.
// It calls `open` only once it has the film, so that a failure leaves an older file alone.
void export_title(const Destination& cluster, std::string_view name,
                  const std::function<std::ostream&()>& open);

}  // namespace kvod::ingest
