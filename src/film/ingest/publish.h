#pragma once

#include "film/ingest/ingest.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

// The edition's assets of which no server answers that it has a whole copy.
std::vector<TitleId> assets_off_the_air(const Title& edition, const Directory& directory,
                                        const auth::Keys& keys);

// Throws Error if the `old` title is lost only with disks that may come back, or if every copy of
// the new one would lie where a disk is awaited. Those disks would hide the new copies.
void require_disks(TitleId title, const std::optional<Title>& old, store::Catalog& catalog,
                   const Destination& cluster);

struct AssetFile {
  TitleId id{};
  std::filesystem::path path;
};

// Has three servers put each asset on disk, and then calls `list`. Throws Error, and then the
// copies are deleted. So are those of an earlier ingest under this `film_id`, if that was killed.
// The attachments are the first asset's.
void publish(const std::vector<AssetFile>& assets, const std::string& film_id,
             const store::Attachments& attachments, const std::function<void()>& list,
             store::Catalog& catalog, const Destination& cluster);

}  // namespace kvod::ingest
