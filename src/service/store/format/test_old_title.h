#pragma once

#include "service/store/format/film.pb.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {

// The key and value under which 2.0.0 stored a title with no description.
inline Entries::value_type old_entry_of(const Title& title) {
  stored::Edition media;
  media.set_id(raw(title.id));
  media.set_key(title.key.data(), title.key.size());
  media.set_frames(title.timeline.frames);
  media.set_frames_per_block(title.timeline.frames_per_block);
  media.set_rate_num(title.timeline.rate_num);
  media.set_rate_den(title.timeline.rate_den);
  stored::OldTitle old;
  old.ParseFromString(media.SerializeAsString());  // which keeps the fields that it does not know
  old.set_name(title.name);
  old.set_retired(title.retired);
  old.set_first_id(raw(title.first_id));
  for (const std::string& label : title.labels) old.add_labels(label);
  return {fmt::format("{}{:x}", keys::kOldTitles, raw(title.id)), versioned(old)};
}

}  // namespace kvod::store
