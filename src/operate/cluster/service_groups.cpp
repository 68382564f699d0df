#include "operate/cluster/service_groups.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

namespace kvod::cluster {
namespace {

Subnet read_subnet(const config::Table& table, const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '/');
  const std::optional<Address> address = parse_address(parts[0], 0);
  int prefix = 0;
  if (parts.size() != 2 || !address || address->port != 0 || !absl::SimpleAtoi(parts[1], &prefix) ||
      prefix < 0 || prefix > 32) {
    table.reject("subnets", fmt::format("\"{}\" is not an IPv4 subnet, like 10.8.0.0/20", text));
  }
  const Subnet subnet{address->ip, prefix};
  if (!subnet.contains(subnet.first)) {
    const Subnet meant{subnet.first & subnet.mask(), prefix};
    table.reject("subnets",
                 fmt::format("{} is an address in {}, and not a subnet", text, meant.to_string()));
  }
  return subnet;
}

void check_against(const ServiceGroup& earlier, const ServiceGroup& group,
                   const config::Table& table) {
  if (earlier.name == group.name) table.reject("name", "is used twice");
  if (earlier.id() == group.id() && earlier.hub == group.hub) {
    table.reject("name", fmt::format("has the same hash as \"{}\"; change either", earlier.name));
  }
  // Hubs may use the same private addresses.
  if (earlier.hub != group.hub) return;
  for (const Subnet subnet : group.subnets) {
    for (const Subnet other : earlier.subnets) {
      if (!subnet.overlaps(other)) continue;
      table.reject("subnets", fmt::format("{} overlaps {} of \"{}\"", subnet.to_string(),
                                          other.to_string(), earlier.name));
    }
  }
}

}  // namespace

std::vector<ServiceGroup> read_service_groups(std::vector<config::Table> tables,
                                              const std::vector<Node>& access_nodes) {
  std::vector<ServiceGroup> groups;
  for (config::Table& table : tables) {
    ServiceGroup group{.name = table.text("name"),
                       .hub = table.text("hub", ""),
                       .streams = from_streams(table.number("streams", Budgets::kFewestStreams,
                                                            Budgets::kMostStreams))};
    for (const std::string& text : table.texts("subnets")) {
      group.subnets.push_back(read_subnet(table, text));
    }
    table.finish();
    if (group.name.empty()) table.reject("name", "must not be empty");
    if (group.subnets.empty()) table.reject("subnets", "must list at least one, like 10.8.0.0/20");
    if (std::ranges::count(access_nodes, group.hub, &Node::hub) == 0) {
      table.reject("hub", fmt::format("no access node is in the hub \"{}\"", group.hub));
    }
    for (const ServiceGroup& earlier : groups) check_against(earlier, group, table);
    groups.push_back(std::move(group));
  }
  return groups;
}

toml::array write_service_groups(const std::vector<ServiceGroup>& groups) {
  toml::array entries;
  for (const ServiceGroup& group : groups) {
    toml::array subnets;
    for (const Subnet subnet : group.subnets) subnets.push_back(subnet.to_string());
    entries.push_back(toml::table{{"name", group.name},
                                  {"hub", group.hub},
                                  {"subnets", subnets},
                                  {"streams", to_streams(group.streams)}});
  }
  return entries;
}

}  // namespace kvod::cluster
