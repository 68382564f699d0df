#pragma once

#include "base/core/title.h"

// How copies of a title are ordered. After a restore, two may each have a change that the other
// lacks, so each part has a version of its own: see journal/a-version-for-each-title.md.
namespace kvod::store {

// Has the next version count as setting this part, even to what it was. The operator's word then
// also overrules a change that only an absent node remembers.
void restate(Title& title, Title::Part part);

// Gives `title` a version above that of `before`, which it was made from, and likewise each of its
// parts that differs or is restated.
void raise_version(const Title& before, Title& title);

// For a title that 2.0.0 last wrote. It then beats older copies of itself, and loses to any change.
// One that `is_superseded` has nothing to pass on to the edition on view, so its parts get none.
void give_first_version(Title& title, bool is_superseded);

// Takes each part that was set later in `other`, which may be another edition of the film.
void take_newer_parts(Title& title, const Title& other);

// For a title that goes on view in the other edition's place. It keeps its names, and takes
// whatever else was set later there.
void succeed(Title& title, const Title& edition);

// These take two copies of one title. Those that 2.0.0 last wrote have no version: then `second` is
// believed, unless that would put the title back on view.
Title newest_of(const Title& first, const Title& second);
bool lacks_a_change_of(const Title& title, const Title& copy);

}  // namespace kvod::store
