#pragma once

#include <map>

#include "service/store/format/values.h"
#include "service/store/slices/deed.h"

namespace kvod::store {

// Makes one list of the keys under keys::kStopList in all groups. Each slice's keys come from the
// latest owner that has been heard, and stay as they were until the next is. So whichever group's
// news comes first, neither a half-made copy nor the erasing of an old one shows.
class StopMerger {
 public:
  // `remembered` is what the list has until a slice's owner is heard.
  explicit StopMerger(const Entries& remembered = {});

  // Both return the changes to the list, in which an erased key has an empty value. `groups` is as
  // for decode_deed(). They throw Error, and change nothing, if the deed cannot be read.
  // All that a group has at one revision.
  Entries hear_all(std::uint32_t group, std::size_t groups, Entries stored);
  // What whole transactions have changed in it since.
  Entries hear_changes(std::uint32_t group, std::size_t groups, const Entries& changed);

  const Entries& list() const { return list_; }
  const Deed& deed_of(std::uint32_t group) const { return copies_.at(group).deed; }
  // The group whose keys of this slice are in the list.
  std::uint32_t source_of(int slice) const { return sources_[slice].group; }

 private:
  struct Copy {
    Deed deed;
    Entries entries;
  };

  Entries take_from_latest_owners();

  std::map<std::uint32_t, Copy> copies_;
  std::array<Deed::Owner, keys::kSlices> sources_;
  Entries list_;
};

}  // namespace kvod::store
