#pragma once

#include <compare>
#include <optional>
#include <string>
#include <string_view>

#include "lab/line/role.h"

namespace kvod::lab {

// A node as scenarios and histories write it: "server:3". "boxes:N" is a host of simulated boxes.
struct NodeName {
  Role role = Role::kServer;
  int index = 0;

  static std::optional<NodeName> parse(std::string_view text);
  std::string to_string() const;

  auto operator<=>(const NodeName&) const = default;
};

// Takes "server", "servers", "access", "store" and "boxes".
std::optional<Role> parse_role(std::string_view text);
// The role as a group: "servers", "access", "store" or "boxes".
std::string_view group_name(Role role);

}  // namespace kvod::lab
