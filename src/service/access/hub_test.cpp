#include "service/access/hub.h"

#include <gtest/gtest.h>

#include "base/core/limits.h"
#include "protocol/auth/envelope.h"

namespace kvod::access {
namespace {

wire::Hub hub_of(std::uint32_t nodes) {
  Directory directory;
  for (std::uint32_t id = 0; id < nodes; ++id) {
    directory.access_nodes[AccessId{id}] = {.address = {0xC0A80000 + id, 60'000},
                                            .beacon = {0xEF400000 + id, 60'000}};
  }
  return describe_hub(directory, AccessId{0});
}

TEST(Standbys, AreInAnotherSiteFromTheMomentThatSitesAreNamed) {
  Directory directory;
  for (std::uint32_t id = 0; id < 4; ++id) directory.access_nodes[AccessId{id}] = {};
  Standbys standbys(directory, AccessId{0});
  standbys.refresh();
  EXPECT_EQ(standbys.deal(), AccessId{1});
  for (auto& [id, node] : directory.access_nodes) node.site = raw(id) < 2 ? "mill" : "quay";
  EXPECT_TRUE(standbys.refresh());
  for (const std::uint32_t id : {2, 3, 2, 3}) EXPECT_EQ(standbys.deal(), AccessId{id});
}

// The longest name, with every rendition and audio track that ingest allows.
wire::ToBox largest_description() {
  constexpr VideoTraits kVideo{.width = 3840, .height = 2160, .ten_bits = true};
  const auto write_video = [&](wire::Description::Video& video) {
    kVideo.write(video);
    video.set_codec(1);
    video.set_range(1);
  };
  wire::ToBox answer;
  wire::Description& description = *answer.mutable_description();
  description.set_title(std::string(200, 'n'));
  description.set_id(1);
  description.set_frames(10'000'000);
  description.set_frames_per_block(120);
  description.set_rate_num(60'000);
  description.set_rate_den(1001);
  description.set_date_ms(4'000'000'000'000);
  description.set_known_at_ms(description.date_ms());
  description.set_out_of_touch(true);
  description.set_retired(true);
  description.set_is_protected(true);
  description.set_rate_streams(4);
  write_video(*description.mutable_video());
  for (std::size_t asset = 0; asset <= Title::kMostRenditions; ++asset) {
    wire::Description::Variant& variant = *description.add_variants();
    variant.set_id(1);
    variant.set_rate_streams(4);
    variant.set_peak_kbps(50'000);
    variant.set_least_line_kbps(50'000);
    write_video(*variant.mutable_video());
  }
  for (std::size_t track = 0; track < kMostAudioTracks; ++track) {
    description.add_audio_tracks("eng");
    wire::Description::Audio& audio = *description.add_audio_traits();
    audio.set_codec(1);
    audio.set_channels(6);
    audio.set_role(2);
  }
  return answer;
}

TEST(Hub, GivesWayToTheLargestTitleAndIsThenSentAgain) {
  const wire::Hub whole = hub_of(24);
  wire::ToBox answer = largest_description();
  add_hub_to_description(whole, answer);
  const wire::Hub& told = answer.description().hub();
  EXPECT_LE(answer.ByteSizeLong(), auth::kMaxMessage);
  EXPECT_EQ(told.nodes(0).id(), 0);
  EXPECT_TRUE(told.partial());
  EXPECT_NE(told.digest(), whole.digest());
}

TEST(Hub, IsDescribedWholeWhereItFits) {
  wire::ToBox answer;
  add_hub_to_description(hub_of(24), answer);
  EXPECT_EQ(answer.description().hub().SerializeAsString(), hub_of(24).SerializeAsString());
}

}  // namespace
}  // namespace kvod::access
