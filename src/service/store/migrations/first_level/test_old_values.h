#pragma once

#include "service/store/format/film.pb.h"
#include "service/store/format/film_values.h"
#include "service/store/format/viewing.pb.h"

namespace kvod::store {

inline std::string fourth_release_value_of(const Film& film) {
  stored::Film old;
  parse_into(old, encode(film));
  old.clear_answered();
  return versioned(old);
}

// These two were left open just now, with a bookmark one frame back.
inline std::string second_release_viewing(FrameIndex frame) {
  stored::Viewing old;
  old.set_frame(frame);
  old.set_left_open(true);
  old.set_saved_at(date_now().time_since_epoch() / std::chrono::seconds(1));
  old.add_bookmarks(frame - 1);
  return versioned(old);
}

inline std::string third_release_viewing(FrameIndex frame) {
  stored::Viewing old;
  stored::Viewing::EarlierSession& session = *old.add_earlier_sessions();
  session.set_session(3);
  session.set_frame(frame);
  session.set_heard(date_now().time_since_epoch().count());
  session.set_began(session.heard() - 1000);
  session.set_date(session.heard());
  old.add_bookmarks(frame - 1);
  return versioned(old);
}

}  // namespace kvod::store
