// A sender that cannot send all of its film. A narrow link stands in for a slow processor.

#include <gtest/gtest.h>

#include "protocol/transport/send/test_plant.h"

namespace kvod::transport::test {
namespace {

using namespace std::chrono_literals;

void watch(Plant& plant, std::uint32_t stream, std::initializer_list<ReceiverId> boxes) {
  plant.open(stream, 0);
  for (const ReceiverId box : boxes) {
    plant.ride(stream, box, 0);
    plant.show(box, -sharing::kLead);
  }
}

TEST(Rationing, GivesAGroupAndTheOldestFlowsAllOfTheirFilm) {
  Plant plant(8, 14);
  plant.sender.ration(true);
  for (ReceiverId box = 1; box <= 12; ++box, plant.run(10ms)) watch(plant, box, {box});
  watch(plant, 13, {13, 14});
  plant.run(to_duration(40 * kBlock));
  for (const ReceiverId box : {1, 2, 3, 4, 13, 14}) {
    EXPECT_GE(plant.boxes[box].blocks.size(), 39) << box;
  }
}

TEST(Rationing, SendsNoCopyToABoxWhoseWordIsUnread) {
  Plant plant(10, 3);
  plant.sender.ration(true);
  plant.deaf = {3};
  watch(plant, 1, {1, 2, 3});
  plant.run(5s);
  EXPECT_FALSE(plant.boxes[3].sent_alone.contains(8));
  plant.sender.ration(false);
  plant.run(5s);
  EXPECT_TRUE(plant.boxes[3].sent_alone.contains(18));
}

TEST(Rationing, SkipsFilmThatThePictureHasPassedToAPlaceWithALead) {
  Plant plant(10, 1);
  plant.sender.ration(true);
  plant.absent = {4};
  watch(plant, 1, {1});
  plant.run(8s);
  // It gives block 4 up as the picture nears block 8, and block 12 falls due.
  EXPECT_FALSE(plant.boxes[1].whole_at.contains(11));
  EXPECT_TRUE(plant.boxes[1].whole_at.contains(12));
  EXPECT_FALSE(plant.ask(1, 11));
}

TEST(Rationing, MendsBlocksButSendsNoneTwiceWhileFilmMissesItsPictures) {
  Plant plant(10, 1);
  plant.sender.ration(true);
  plant.absent = {4};
  watch(plant, 1, {1});
  plant.run(3s);
  EXPECT_FALSE(plant.sender.arrears().timeliness(plant.now).misses_pictures);
  EXPECT_TRUE(plant.ask(1, 3));
  plant.run(1500ms);
  EXPECT_TRUE(plant.sender.arrears().timeliness(plant.now).misses_pictures);
  EXPECT_FALSE(plant.ask(1, 3));
  EXPECT_TRUE(plant.ask(1, 3, {1}));
}

TEST(Rationing, DropsTheOverdueFilmOfARideThatHasEnded) {
  Plant plant(10, 1);
  plant.sender.ration(true);
  plant.absent = {4};
  watch(plant, 1, {1});
  plant.run(3s);
  plant.sender.close(plant.now, StreamId{1});
  plant.run(1500ms);
  plant.absent = {};
  plant.run(2s);
  EXPECT_EQ(plant.boxes[1].whole_at.rbegin()->first, 3);
}

TEST(Arrears, GrowOnlyWhileMoreFallsDueThanIsSent) {
  Plant plant(6, 12);
  for (ReceiverId box = 1; box <= 12; ++box, plant.run(40ms)) watch(plant, box, {box});
  plant.run(6s);
  Arrears& arrears = plant.sender.arrears();
  EXPECT_TRUE(arrears.timeliness(plant.now).misses_pictures);
  EXPECT_TRUE(arrears.timeliness(plant.now).loses_ground);
  for (ReceiverId box = 5; box <= 12; ++box) plant.sender.remove_receiver(plant.now, box);
  plant.run(1s);
  EXPECT_TRUE(arrears.timeliness(plant.now).misses_pictures);
  EXPECT_FALSE(arrears.timeliness(plant.now).loses_ground);
  EXPECT_FALSE(arrears.timeliness(plant.now).is_on_time());
  plant.run(10s);
  EXPECT_TRUE(arrears.timeliness(plant.now).is_on_time());
}

}  // namespace
}  // namespace kvod::transport::test
