#pragma once

#include "film/ingest/ingest.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

// Whether any server answers that it has the film whole.
bool is_on_the_air(TitleId title, const Directory& directory, const auth::Keys& keys);

// Throws Error if the `old` title is lost only with disks that may come back, or if every copy of
// the new one would lie where a disk is awaited. Those disks would hide the new copies.
void require_disks(TitleId title, const std::optional<Title>& old, store::Catalog& catalog,
                   const Destination& cluster);

// Has three servers put the asset on disk, and then calls `list`. Throws Error, and then the copies
// are deleted. So are those of an earlier ingest under this `film_id`, if that was killed.
void publish(TitleId id, const std::string& film_id, const std::filesystem::path& asset,
             const store::Attachments& attachments, const std::function<void()>& list,
             store::Catalog& catalog, const Destination& cluster);

}  // namespace kvod::ingest
