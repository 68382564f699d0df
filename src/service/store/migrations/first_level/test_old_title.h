#pragma once

#include "service/store/film.h"
#include "service/store/format/film.pb.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {

// The key and value under which 2.0.0 stored a title with no description.
inline Entries::value_type old_entry_of(const Title& title, const std::string& more_fields = {}) {
  stored::Edition media;
  media.set_id(raw(title.id));
  media.set_key(title.key.data(), title.key.size());
  media.set_frames(title.timeline.extent.end);
  media.set_frames_per_block(title.timeline.frames_per_block);
  media.set_rate_num(title.timeline.rate_num);
  media.set_rate_den(title.timeline.rate_den);
  stored::OldTitle old;
  old.ParseFromString(media.SerializeAsString() + more_fields);  // keeps the unknown fields
  old.set_name(title.name);
  old.set_retired(title.retired);
  old.set_first_id(raw(title.first_id));
  for (const std::string& label : title.labels) old.add_labels(label);
  return {fmt::format("{}{:x}", keys::kOldTitles, raw(title.id)), versioned(old)};
}

// The same for 3.0.0 and a film with one edition, which is described by a summary and a window.
inline Entries::value_type third_release_entry_of(const Film& film) {
  stored::Description description;
  description.set_summary(film.about.value.summary);
  const auto [opens, closes] = film.window.value;
  if (opens) description.set_opens(opens->time_since_epoch().count());
  if (closes) description.set_closes(closes->time_since_epoch().count());
  stored::OldTitle old;
  old.set_version(film.version);
  for (const Version version :
       {film.name.version, film.name.version, film.current.version, film.copies.version,
        std::max(film.sidecar_labels.version, film.own_labels.version), film.about.version,
        film.window.version, film.delivered.version, film.retired.version}) {
    old.add_part_versions(version);
  }
  for (const std::string& label : film.sidecar_labels.value) old.add_sidecar_labels(label);
  old.set_sidecar_checksum(film.delivered.value.sidecar);
  old.set_knows_sidecar(old.sidecar_checksum() != 0);
  old.set_labels_checksum(film.delivered.value.label_option.value_or(0));
  old.set_knows_labels(old.labels_checksum() != 0);
  return old_entry_of(film.title(), description.SerializeAsString() + old.SerializeAsString());
}

}  // namespace kvod::store
