#pragma once

#include <nlohmann/json_fwd.hpp>

#include "service/store/stored_grant.h"

namespace kvod::store {

// A viewing that takes no film has no claim for longer.
inline constexpr std::chrono::minutes kTimeToBegin{1};

struct ScreensGrant {
  ScreenId screen;
  StoredGrant grant;
};

// As a node tells a purge of one that is open.
void to_json(nlohmann::json& json, const ScreensGrant& held);
void from_json(const nlohmann::json& json, ScreensGrant& held);

}  // namespace kvod::store
