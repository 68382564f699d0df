#include "operate/upkeep/quality.h"

#include <gmock/gmock.h>

namespace kvod::upkeep {
namespace {

using Json = nlohmann::json;

Json access_node(const char* hub, int stalls, const Json& start_counts) {
  Json figures =
      Json::parse(R"({"sessions": 3, "sessions_refused": 2, "gap_frames": 5, "streams": 2.5,
                                "budget_streams": 10, "starts": {"bounds_s": [0.2, 1], "sum_s": 6}})");
  figures["stalls"] = stalls;
  figures["starts"]["counts"] = start_counts;
  Json node =
      Json::parse(R"({"role": "access", "sessions": 7, "sessions_refused": 4, "streams_sent": 6,
                             "budget": {"streams": 100}})");
  node["hub"] = hub;
  node["boxes"] = node["service_groups"][std::string(hub) + "-1"] = figures;
  return node;
}

TEST(Quality, AddsUpAHubsNodesAndCountsAServiceGroupsBudgetOnce) {
  const Json quality = quality_of({access_node("east", 1, {30, 0}), access_node("east", 2, {29, 1}),
                                   access_node("west", 9, {0, 0}), Json{{"healthy", false}}});
  EXPECT_EQ(
      quality_text(quality),
      "hub east             14 sessions, 12.0 of 200 streams; 8 refused, 3 stalls, 10 gap frames; "
      "starts take 200 ms, 99% within 1000\n"
      "  east-1             6 sessions, 5.0 of 10 streams; 4 refused, 3 stalls, 10 gap frames; "
      "starts take 200 ms, 99% within 1000\n"
      "hub west             7 sessions, 6.0 of 100 streams; 4 refused, 9 stalls, 5 gap frames\n"
      "  west-1             3 sessions, 2.5 of 10 streams; 2 refused, 9 stalls, 5 gap frames\n");
  EXPECT_EQ(quality["service_groups"][0]["start_ms"]["p50"], 200);
}

}  // namespace
}  // namespace kvod::upkeep
