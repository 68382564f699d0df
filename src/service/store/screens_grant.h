#pragma once

#include <nlohmann/json_fwd.hpp>

#include "service/store/stored_grant.h"

namespace kvod::store {

struct ScreensGrant {
  ScreenId screen;
  StoredGrant grant;
};

// As an access node tells a purge of one that is open.
void to_json(nlohmann::json& json, const ScreensGrant& held);
void from_json(const nlohmann::json& json, ScreensGrant& held);

}  // namespace kvod::store
