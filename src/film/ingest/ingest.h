#pragma once

#include "film/ingest/delivery/metadata.h"
#include "film/ingest/known_paths.h"
#include "film/ingest/make_asset.h"
#include "protocol/auth/keys.h"
#include "service/store/store_config.h"

namespace kvod::ingest {

struct Destination {
  store::StoreConfig store;
  auth::Keys keys;
  std::size_t servers = 0;  // in the cluster file
};

struct Request {
  std::filesystem::path file;
  std::string name;
  Limits limits;
  std::optional<Destination> destination;  // without one, the asset is made and discarded
  std::optional<Metadata> metadata;        // for these two, see GuideEntry
  std::vector<std::string> labels;
  std::string mark_of_keys;                 // the destination's, by Receipt::mark_of
  const KnownPaths* known_paths = nullptr;  // without them, it reads the catalog if it must
  bool name_is_chosen = false;  // by the operator, rather than by the file or its sidecar
  bool replace = false;         // another film of that name
  bool disks_gone = false;      // says the operator, of those that servers are waiting for
};

enum class Work { kCopied, kTranscoded, kAlreadyThere };

struct Outcome {
  Title title;
  Work work = Work::kCopied;
  std::vector<std::string> changes;  // as in Made, like the next
  std::string why_transcoded;
};

// Makes the asset, has three servers put it on disk, and only then publishes the title, so that
// an interruption at any point publishes nothing. If this very file was published under that name
// it does nothing, even if the title has since been renamed or retired, unless every copy is lost:
// then it brings the title back. A title that is replaced is retired, never purged, and hands on
// its viewers' positions.
// `progress` is told the share of the film that is done. Throws Error.
// It does nothing, and returns nothing, while another ingest anywhere is working on that name.
std::optional<Outcome> ingest(const Request& request, const std::function<void(double)>& progress);

// Fetches a published film from its servers, and writes it as plain MPEG-TS. Throws Error.
// It calls `open` only once it has the film, so that a failure leaves an older file alone.
void export_title(const Destination& cluster, std::string_view name,
                  const std::function<std::ostream&()>& open);

}  // namespace kvod::ingest
