#pragma once

#include "film/capture/cut/picture_reel.h"
#include "film/capture/order.pb.h"
#include "film/ingest/plan/recipe.h"

namespace kvod::capture {

// As Cutter::survey.
std::optional<Format> find_format(PictureReel& reel, const Backlog& sound, Date from,
                                  double stream_kbps);

// Makes the title begin whole blocks earlier, so that it has room for what was on the air `since`.
Format backdated(Format format, Date since);

// These need an order that has its format. A recording ends with a whole block.
Timeline timeline_of(const Order& order);
Key key_of(const Order& order);
Title title_of(const Order& order);  // its live edition
Cursor first_cursor(const Order& order);
// For the pictures as they are.
ingest::Recipe recipe_of(const Order& order);
// For one block with an encoder of its own, which aims at `share` of what fits.
ingest::Recipe encoding(ingest::Recipe recipe, double stream_kbps, double share);

inline Date date_of_ms(std::int64_t ms) { return Date(std::chrono::milliseconds(ms)); }
inline std::int64_t ms_of(Date date) { return date.time_since_epoch().count(); }

}  // namespace kvod::capture
