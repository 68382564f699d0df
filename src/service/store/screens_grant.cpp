#include "service/store/screens_grant.h"

#include <nlohmann/json.hpp>

namespace kvod::store {

void to_json(nlohmann::json& json, const ScreensGrant& held) {
  const auto ms = [](Date date) { return date.time_since_epoch().count(); };
  json = {{"screen", held.screen},
          {"edition", held.grant.edition},
          {"opened_ms", ms(held.grant.opened)},
          {"began_ms", ms(held.grant.session_began)},
          {"ends_ms", ms(held.grant.ends)}};
}

void from_json(const nlohmann::json& json, ScreensGrant& held) {
  const auto date = [&](const char* key) {
    return Date(Date::duration(json.at(key).get<std::int64_t>()));
  };
  held = {json.at("screen").get<ScreenId>(),
          {.opened = date("opened_ms"),
           .ends = date("ends_ms"),
           .session_began = date("began_ms"),
           .edition = json.at("edition").get<TitleId>()}};
}

}  // namespace kvod::store
