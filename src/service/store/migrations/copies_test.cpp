#include "service/store/migrations/copies.h"

#include <gmock/gmock.h>

#include "service/store/format/film.pb.h"
#include "service/store/format/film_values.h"
#include "service/store/format/keys.h"
#include "service/store/migrations/first_level/test_old_values.h"
#include "service/store/sessions/pack.h"

namespace kvod::store {
namespace {

using testing::ElementsAre;

const std::string kViewingKey = keys::of(Viewing{SubscriberId{1}, TitleId{7}});

TEST(MigratedFilm, ATrialThatAPackageMayHaveBegunIsOver) {
  using Licensor = Protection::Licensor;
  Film film = Film::of({.id = TitleId{7}, .name = "film", .timeline = {.extent = {.end = 25}}});
  film.protection.value = Protection{.licensor = Licensor::kGatewayToo, .keys = {ContentKey{}}};
  const auto licensor_of = [](const std::string& value) {
    return decode_film(migrate_value(keys::film(TitleId{7}), value))
        .protection.value.value()
        .licensor;
  };
  const auto as_release_4_stored_it = [&] {
    stored::Film old;
    parse_into(old, encode(film));
    old.mutable_protection()->clear_trial_was_asked_for();
    return versioned(old);
  };
  EXPECT_EQ(licensor_of(as_release_4_stored_it()), Licensor::kGatewayToo);
  film.delivered.value.sidecar = 1;
  EXPECT_EQ(licensor_of(as_release_4_stored_it()), Licensor::kVendors);
  EXPECT_EQ(licensor_of(encode(film)), Licensor::kGatewayToo);
}

TEST(MigratedFilm, SaysWhatTheFourthReleaseDidNotNote) {
  Film film = Film::of({.id = TitleId{7}, .name = "film", .timeline = {.extent = {.end = 25}}});
  film.protection.version = 3;
  film.delivered.value.recorded_since = 2;
  const std::string old = fourth_release_value_of(film);
  EXPECT_THROW(decode_film(old), Error);
  film.answered.value = {std::nullopt, true};
  film.delivered.value.had_unnoted_sidecars = true;
  EXPECT_EQ(migrate_value(keys::film(film.key), old), encode(film));
  EXPECT_EQ(migrate_value(keys::film(film.key), encode(film)), encode(film));
}

TEST(MigratedViewing, IsRefusedUntilThenAndKeepsItsPlaceGrantAndBookmarks) {
  for (const std::string& old : {second_release_viewing(500), third_release_viewing(500)}) {
    EXPECT_THROW(decode_viewing(old), Error);
    const std::string migrated = migrate_value(kViewingKey, old);
    const ViewingRecord record = decode_viewing(migrated);
    EXPECT_EQ(record.places.frame(), 500);
    EXPECT_TRUE(record.recall(0).grant.value().is_open());
    EXPECT_THAT(record.bookmarks, ElementsAre(499));
    EXPECT_EQ(migrate_value(kViewingKey, migrated), migrated);

    const std::string pack = keys::pack_of(kViewingKey);
    EXPECT_EQ(open_pack({pack, migrate_value(pack, close_pack(pack, {{kViewingKey, old}}))}),
              (Entries{{kViewingKey, migrated}}));
  }
}

TEST(MigratedViewing, StaysAsItIsIfItIsDamagedAndHoldsUpNoOtherInItsPack) {
  std::string damaged = second_release_viewing(5);
  damaged[damaged.size() / 2] ^= 1;
  const std::string other = keys::of(Viewing{SubscriberId{1}, TitleId{8}});
  const std::string pack = keys::pack_of(other);
  const Entries after = open_pack(
      {pack, migrate_value(pack, close_pack(pack, {{kViewingKey, damaged},
                                                   {other, second_release_viewing(9)}}))});
  EXPECT_EQ(after.at(kViewingKey), damaged);
  EXPECT_EQ(decode_viewing(after.at(other)).places.frame(), 9);
}

}  // namespace
}  // namespace kvod::store
