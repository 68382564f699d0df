#pragma once

#include "film/ingest/ingest.h"
#include "service/store/catalog/catalog.h"

namespace kvod::ingest {

// Whether any server answers that it has the film whole.
bool is_on_the_air(TitleId title, const Directory& directory, const auth::Keys& keys);

// Has three servers put the asset on disk, and then lists the title. With `old`, the title takes
// that one's place, and its viewers' positions. Throws Error, and then the copies are deleted.
Title publish(Title title, const std::filesystem::path& asset, const std::optional<Title>& old,
              store::Catalog& catalog, const Destination& cluster);

}  // namespace kvod::ingest
