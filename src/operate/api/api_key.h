#pragma once

#include <array>
#include <set>
#include <string>

#include "service/store/session_report.h"

namespace kvod::api {

inline constexpr std::array<std::string_view, 7> kScopes{
    "catalog", "ingest", "subscribers", "tokens", "records", "channels", "status"};

// What the store knows of a key. Its secret has 256 random bits, so a fast hash hides it.
struct ApiKey {
  static std::string draw_secret();
  static std::string hash_of(std::string_view secret);

  bool operator==(const ApiKey&) const = default;

  std::string name;
  std::set<std::string> scopes;
  std::string hash;
  store::Date added{};
};

}  // namespace kvod::api
