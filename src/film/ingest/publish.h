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

// Has three servers put the asset on disk, and then lists the title, instead of `old` if there is
// one, as `describe` leaves it. Returns it as it is listed. Throws Error, and then the copies are
// deleted.
Title publish(const Title& title, const std::filesystem::path& asset,
              const store::Attachments& attachments, const std::function<void(Title&)>& describe,
              std::string_view poster, std::optional<TitleId> old, store::Catalog& catalog,
              const Destination& cluster);

}  // namespace kvod::ingest
