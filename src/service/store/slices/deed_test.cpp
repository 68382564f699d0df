#include "service/store/slices/deed.h"

#include <gtest/gtest.h>

#include "base/core/crowd_subscribers.h"
#include "base/core/random.h"
#include "service/store/slices/slice_map.h"
#include "service/store/slices/stop_merger.h"

namespace kvod::store {
namespace {

using Stage = Deed::Departure::Stage;

Deed deed_of(std::uint32_t group, Deed::Owner of_all) {
  Deed deed{.group = group};
  deed.owners.fill(of_all);
  return deed;
}

TEST(Deed, EveryKeyOfASubscriberIsInTheirSlice) {
  for (std::uint64_t i = 0; i < 2000; ++i) {
    const SubscriberId subscriber{i % 2 == 0 ? mix(i) : raw(first_of_crowd(7)) + i};
    const std::string viewing = keys::of(Viewing{subscriber, TitleId{mix(i + 1)}});
    const std::string record = keys::of(SessionName{.subscriber = subscriber, .began = date_now()});
    for (const std::string& key :
         {viewing, keys::pack_of(viewing), record, keys::pack_of(record),
          keys::household(subscriber), keys::under(keys::kOrders, subscriber),
          keys::under(keys::kDisplaced, subscriber), keys::forgotten(subscriber, date_now())}) {
      if (key.empty()) continue;  // a crowd has no packs
      EXPECT_EQ(slice_of_key(key), keys::slice_of(subscriber)) << key;
    }
  }
}

TEST(Deed, AGroupsOwnKeysAreInNoSlice) {
  for (const std::string& key :
       {keys::crowd_present(3), keys::crowd(3), keys::film(FilmKey{5}), std::string(kDeedKey),
        std::string(keys::kStoreName), std::string(keys::kRecords), std::string(keys::kViewings),
        std::string(kTrail) + keys::household(SubscriberId{1}), std::string("viewing/100/1/1"),
        std::string(keys::kPackedUntil) + keys::records_in(keys::Hour{})}) {
    EXPECT_EQ(slice_of_key(key), std::nullopt) << key;
  }
}

TEST(Deed, OnlyALoneGroupOwnsAnythingWithoutOne) {
  EXPECT_TRUE(decode_deed("", 0, 1).held().all());
  EXPECT_TRUE(decode_deed("", 0, 5).held().none());
  EXPECT_TRUE(decode_deed("", 1, 5).held().none());
}

TEST(Deed, IsReadAsItWasWrittenAndOnlyByItsGroup) {
  Deed deed = deed_of(2, {2, 7});
  deed.groups_known = 3;
  deed.owners[3] = {};
  deed.owners[4] = {0, 9};
  deed.departure = {.slices = Slices().set(5).set(255), .heir = 1, .stage = Stage::kFenced};
  deed.stored = encode(deed);
  EXPECT_EQ(decode_deed(deed.stored, 2, 3), deed);
  EXPECT_THROW(decode_deed(deed.stored, 1, 3), Error);
  for (std::size_t at = 1; at < deed.stored.size(); ++at) {
    std::string flipped = deed.stored;
    flipped[at] ^= 4;
    EXPECT_THROW(decode_deed(flipped, 2, 3), Error);
  }
}

TEST(SliceMap, GoesByTheLatestClaimThatServes) {
  EXPECT_EQ(SliceMap(1).group_of(9), 0);
  SliceMap map(3);
  EXPECT_EQ(map.group_of(9), std::nullopt);
  Deed old = deed_of(1, {1, 1});
  map.hear(old);
  EXPECT_EQ(map.group_of(9), 1);
  old.departure = {.slices = Slices().set(9), .heir = 2, .stage = Stage::kFenced};
  map.hear(old);
  EXPECT_EQ(map.group_of(9), std::nullopt);
  EXPECT_EQ(map.group_of(8), 1);
  map.hear(deed_of(2, {2, 2}));
  map.hear(deed_of(1, {1, 1}));
  EXPECT_EQ(map.group_of(9), 2);
}

TEST(StopMerger, KeepsABlockUntilTheNewOwnerIsHeard) {
  const std::string deed(kDeedKey);
  const std::string key = keys::under(keys::kOrders, SubscriberId{1});
  StopMerger merger;
  EXPECT_EQ(merger.hear_all(0, 1, {{key, "blocked"}}), (Entries{{key, "blocked"}}));
  EXPECT_EQ(merger.hear_all(1, 2, {{key, "of a half-made copy"}}), Entries{});
  EXPECT_EQ(merger.hear_changes(0, 2, {{deed, encode(deed_of(0, {1, 1}))}}), Entries{});
  EXPECT_EQ(merger.hear_changes(0, 2, {{key, ""}}), Entries{});
  EXPECT_EQ(merger.hear_changes(1, 2, {{key, "blocked"}}), Entries{});
  EXPECT_EQ(merger.hear_changes(1, 2, {{deed, encode(deed_of(1, {1, 1}))}}), Entries{});
  EXPECT_EQ(merger.list(), (Entries{{key, "blocked"}}));
  EXPECT_EQ(merger.hear_changes(1, 2, {{key, ""}}), (Entries{{key, ""}}));
}

}  // namespace
}  // namespace kvod::store
