#include "film/capture/hand_over.h"

#include <algorithm>
#include <nlohmann/json.hpp>

namespace kvod::capture {

NLOHMANN_JSON_SERIALIZE_ENUM(Cover::Feed, {{Cover::Feed::kUnproven, "unproven"},
                                           {Cover::Feed::kDead, "dead"},
                                           {Cover::Feed::kWhole, "whole"}})

void to_json(nlohmann::json& json, const Cover& cover) {
  json = {{"order", std::to_string(cover.order)},
          {"name", cover.name},
          {"feed", cover.feed},
          {"whole_since", cover.whole_since},
          {"passed", cover.passed}};
}

void from_json(const nlohmann::json& json, Cover& cover) {
  cover = {std::stoull(json.at("order").get<std::string>()), json.at("name"), json.at("feed"),
           json.at("whole_since"), json.at("passed")};
}

std::optional<std::string> find_uncovered(const std::vector<Cover>& own,
                                          const std::vector<Cover>& of_others) {
  for (const Cover& leaver : own) {
    // What the leaver alone may have heard lies before the twin's whole run.
    const auto stands_in = [&](const Cover& twin) {
      if (twin.order != leaver.order) return false;
      if (twin.feed == Cover::Feed::kWhole) return leaver.passed >= twin.whole_since;
      return twin.feed == Cover::Feed::kDead && leaver.feed == Cover::Feed::kDead;
    };
    if (std::ranges::none_of(of_others, stands_in)) return leaver.name;
  }
  return std::nullopt;
}

}  // namespace kvod::capture
