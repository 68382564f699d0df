#pragma once

#include <utility>
#include <vector>

#include "service/store/viewing_record.h"

namespace kvod::store {

// For tests: a viewing with one place, which screen 0 saved at that date.
inline ViewingRecord viewing_at(FrameIndex frame, Date saved = {},
                                std::vector<FrameIndex> bookmarks = {}) {
  ViewingRecord record{.bookmarks = std::move(bookmarks)};
  record.places.merge({.place = {frame}, .began = saved, .reached = saved, .saved = saved});
  return record;
}

}  // namespace kvod::store
