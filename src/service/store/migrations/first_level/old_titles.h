#pragma once

#include "service/store/format/film_values.h"

// Up to 3.0.0 the catalog had no films. Each edition was a title, with its own name and rights.
namespace kvod::store {

// 2.0.0 dated no change, so only its source says which of two copies of a title is the newer.
enum class TitleSource : std::uint8_t { kCopy = 1, kLiveStore = 2 };

// Replaces the entries under keys::kOldTitles by films, and leaves those that cannot be read.
// `upgraded` is the date on which this release first met them.
void upgrade_titles(Entries& entries, TitleSource source, Date upgraded);

}  // namespace kvod::store
