#include "client/gateway/hls/stand_ins.h"

#include <gtest/gtest.h>

#include "client/gateway/hls/package.h"

namespace kvod::gateway::hls {
namespace {

TEST(StandIns, ASlateHasTheSizeAndTheAspectOfItsFilm) {
  const Title title{TitleId{1}, "film", {{.frames_per_block = 5, .rate_num = 25}, {.end = 50}}};
  for (const playout::PictureShape& shape :
       {playout::PictureShape{1920, 1080, {1, 1}}, {720, 576, {64, 45}}, {32, 18, {1, 1}}}) {
    const Bytes film = slate_block(title, 0, {.shape = shape}, {});
    const Bytes slate = slate_block(title, 1, Package::of(title, 0, film).value().encoding, {});
    EXPECT_EQ(playout::PictureShape::of(media::ts::unwrap_block(slate).at(0).picture), shape);
  }
}

TEST(StandIns, ASlateIsInTheCodecOfItsFilm) {
  const Title title{.timeline = {{12, 25, 1}, {.end = 24}},
                    .video = {VideoCodec::kHevc, 320, 180, true, DynamicRange::kPq}};
  const playout::PictureShape shape{320, 180, {1, 1}};
  const Bytes slate = slate_block(title, 1, {.shape = shape}, {});
  EXPECT_EQ(shape_of_block(slate, VideoCodec::kHevc), shape);
  for (const media::ts::Frame& frame : media::ts::unwrap_block(slate)) {
    EXPECT_TRUE(media::ts::traits_of(frame.picture, VideoCodec::kHevc).stands_alone());
  }
}

}  // namespace
}  // namespace kvod::gateway::hls
