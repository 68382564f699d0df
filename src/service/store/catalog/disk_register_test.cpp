#include "service/store/catalog/disk_register.h"

#include <gmock/gmock.h>

namespace kvod::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(DiskRecord, AwaitsTheFilmsThatWentWithTheirDiskAndNotThoseThatWereDeleted) {
  DiskRecord record;
  record.observe(7, {TitleId{1}, TitleId{2}, TitleId{3}});
  record.observe(7, {TitleId{1}, TitleId{2}});
  EXPECT_THAT(record.awaited, IsEmpty());
  record.observe(0, {});
  record.observe(8, {TitleId{1}, TitleId{4}});  // the mount point, and what was copied there
  EXPECT_THAT(record.awaited, ElementsAre(TitleId{2}));
  record.observe(7, {TitleId{1}, TitleId{2}});
  EXPECT_THAT(record.awaited, ElementsAre(TitleId{4}));
}

}  // namespace
}  // namespace kvod::store
