#include "lab/scenario/node_name.h"

#include <fmt/core.h>

#include <array>
#include <charconv>

namespace kvod::lab {
namespace {

constexpr std::array<std::string_view, 4> kOne = {"server", "access", "store", "boxes"};
constexpr std::array<std::string_view, 4> kGroup = {"servers", "access", "store", "boxes"};

}  // namespace

std::optional<Role> parse_role(std::string_view text) {
  for (std::size_t role = 0; role < kOne.size(); ++role) {
    if (text == kOne[role] || text == kGroup[role]) return static_cast<Role>(role);
  }
  return std::nullopt;
}

std::string_view group_name(Role role) { return kGroup[static_cast<std::size_t>(role)]; }

std::optional<NodeName> NodeName::parse(std::string_view text) {
  const std::size_t colon = text.find(':');
  const std::optional<Role> role = parse_role(text.substr(0, colon));
  if (!role || colon == std::string_view::npos) return std::nullopt;
  const std::string_view digits = text.substr(colon + 1);
  int index = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), index);
  if (error != std::errc() || end != digits.end() || index < 0) return std::nullopt;
  return NodeName{*role, index};
}

std::string NodeName::to_string() const {
  return fmt::format("{}:{}", kOne[static_cast<std::size_t>(role)], index);
}

}  // namespace kvod::lab
