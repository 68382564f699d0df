#include "service/access/abilities.h"

#include <gtest/gtest.h>

namespace kvod::access {
namespace {

wire::Describe from_box(VideoSupport video, float buffer_s) {
  wire::Describe request;
  request.mutable_abilities()->set_hevc(video.hevc);
  request.mutable_abilities()->set_uhd(video.uhd);
  request.mutable_abilities()->set_hdr(video.hdr);
  request.mutable_abilities()->set_buffer_s(buffer_s);
  return request;
}

wire::RefusalCode answer(const wire::Describe& request, const Title& title) {
  const std::optional<Refusal> refusal = check_abilities(request, title);
  return refusal ? refusal->code : wire::NOT_REFUSED;
}

TEST(Abilities, ABoxThatNamesNonePlaysHdInOneStreamAndNothingMore) {
  EXPECT_EQ(answer({}, {}), wire::NOT_REFUSED);
  EXPECT_EQ(answer({}, {.video = {.width = 1080, .height = 1920}}), wire::NOT_REFUSED);
  EXPECT_EQ(answer({}, {.rate = from_streams(1.001)}), wire::NOT_ALLOWED);
  EXPECT_EQ(answer({}, {.video = {VideoCodec::kHevc}}), wire::NOT_ALLOWED);
  EXPECT_EQ(answer({}, {.video = {.width = 2560, .height = 1440}}), wire::NOT_ALLOWED);
}

TEST(Abilities, ABoxNeedsEachThingThatTheTitleHas) {
  const Title title{.rate = from_streams(3),
                    .video = {VideoCodec::kHevc, 3840, 2160, true, DynamicRange::kPq}};
  EXPECT_EQ(answer(from_box(VideoSupport::all(), 12), title), wire::NOT_REFUSED);
  for (const wire::Describe& request :
       {from_box({false, true, true}, 12), from_box({true, false, true}, 12),
        from_box({true, true, false}, 12), from_box(VideoSupport::all(), 11),
        from_box(VideoSupport::all(), NAN)}) {
    EXPECT_EQ(answer(request, title), wire::CANNOT_PLAY);
  }
}

}  // namespace
}  // namespace kvod::access
