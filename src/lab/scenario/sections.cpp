#include "lab/scenario/sections.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>

namespace kvod::lab {
namespace {

using config::Table;

constexpr std::array<std::string_view, 6> kControlKinds = {"pause", "scan",     "skip",
                                                           "jump",  "bookmark", "reboot"};
constexpr std::array<std::string_view, 12> kFaultKinds = {
    "kill",  "pause", "cut",          "wipe",      "rollback", "narrow",
    "lossy", "mtu",   "no-multicast", "slow-disk", "flash",    "slow-cpu"};
constexpr std::array<std::string_view, 4> kMisconductKinds = {"vanish", "false-positions",
                                                              "unconfirmed-groups", "greedy-fetch"};
constexpr Seconds kShortestFlap = 0.01;
constexpr int kLeastMtu = 68;  // of IPv4
constexpr double kMostControlsPerHour = 360'000;
constexpr double kMostPresses = 100'000;

std::size_t read_choice(Table& table, std::string_view key,
                        std::span<const std::string_view> names) {
  const auto found = std::ranges::find(names, table.text(key));
  if (found == names.end()) {
    table.reject(key, fmt::format("must be one of {}", fmt::join(names, ", ")));
  }
  return found - names.begin();
}

Draw read_range(Table& table, std::string_view key, double least, double most,
                std::optional<std::pair<double, double>> fallback = {}) {
  const auto [low, high] = table.range(key, least, most, fallback);
  return {low, high};
}

Draw read_whole_range(Table& table, std::string_view key, double most, double fallback_high) {
  const Draw range = read_range(table, key, 1, most, {{1, fallback_high}});
  if (range.low != std::floor(range.low) || range.high != std::floor(range.high)) {
    table.reject(key, "must be whole numbers");
  }
  return range;
}

// `KEY = [a, b]` or `mean_KEY = x`.
Draw read_time(Table& table, const std::string& key) {
  const std::string mean_key = "mean_" + key;
  if (table.has(key) == table.has(mean_key)) {
    table.reject(key, fmt::format("give either this or {}", mean_key));
  }
  if (table.has(key)) return read_range(table, key, 0, kLongestRun);
  const double mean = table.number(mean_key, 0.001, kLongestRun);
  return {mean, mean, true};
}

ControlSpec read_control(Table table) {
  using enum ControlSpec::Kind;
  ControlSpec control;
  control.kind = static_cast<ControlSpec::Kind>(read_choice(table, "kind", kControlKinds));
  control.weight = table.number("weight", 0, 1e9, 1);
  if (control.kind == kPause || control.kind == kScan) control.lasts = read_time(table, "for_s");
  if (control.kind == kReboot && table.has("for_s")) control.lasts = read_time(table, "for_s");
  if (control.kind == kScan) {
    control.speed = static_cast<int>(table.integer("speed", -32, 32));
    if (std::abs(control.speed) < 2) table.reject("speed", "must be from 2 to 32, of either sign");
  }
  if (control.kind == kSkip) control.by = read_range(table, "by_s", -kLongestRun, kLongestRun);
  if (control.kind == kJump && table.has("to_s")) {
    control.to = read_range(table, "to_s", 0, kLongestRun);
  }
  if (control.kind == kSkip || control.kind == kJump || control.kind == kBookmark) {
    control.presses = read_whole_range(table, "repeat", kMostPresses, 1);
    control.every = read_range(table, "every_s", 0, kLongestRun, {{0.4, 0.4}});
  }
  table.finish();
  return control;
}

void read_start(Table& table, AudienceSpec& audience) {
  const toml::node* start = table.node("start");
  if (start == nullptr || start->value<std::string>() == "beginning") return;
  if (start->is_table()) {
    Table at = table.table("start");
    audience.start_at = read_range(at, "at_s", 0, kLongestRun);
    at.finish();
  } else if (start->value<std::string>() == "spread") {
    audience.start = AudienceSpec::Start::kSpread;
  } else if (start->value<std::string>() == "together") {
    audience.start = AudienceSpec::Start::kTogether;
  } else if (start->value<std::string>() == "live") {
    audience.start = AudienceSpec::Start::kLive;
  } else {
    table.reject("start", R"(must be "spread", "beginning", "together", "live" or { at_s = 60 })");
  }
}

std::vector<int> read_homes(Table& table, int access_nodes) {
  std::vector<int> homes = table.integers("nodes", 0, access_nodes - 1);
  if (!homes.empty()) return homes;
  if (table.has("nodes")) table.reject("nodes", "must name at least one access node");
  homes.resize(access_nodes);
  std::iota(homes.begin(), homes.end(), 0);
  return homes;
}

void read_controls(Table& table, AudienceSpec& audience) {
  audience.controls_per_hour = table.number("controls_per_hour", 0, kMostControlsPerHour, 0);
  for (Table& control : table.tables("controls")) {
    audience.controls.push_back(read_control(std::move(control)));
  }
  if (audience.controls_per_hour > 0 &&
      std::ranges::none_of(audience.controls, [](const auto& one) { return one.weight > 0; })) {
    table.reject("controls", "needs one with a weight, unless controls_per_hour is 0");
  }
}

Misconduct read_misconduct(Table table) {
  const Misconduct misconduct{
      static_cast<Misconduct::Kind>(read_choice(table, "kind", kMisconductKinds)),
      table.number("from_s", 0, kLongestRun, 0)};
  table.finish();
  return misconduct;
}

int read_site(const Table& table, const std::string& number, const ClusterSpec& cluster) {
  if (cluster.sites == 0) table.reject("target", "needs cluster.sites");
  int site = 0;
  if (!absl::SimpleAtoi(number, &site) || site < 0 || site >= cluster.sites) {
    table.reject("target", fmt::format("must be from site:0 to site:{}", cluster.sites - 1));
  }
  return site;
}

void read_target(Table& table, const ClusterSpec& cluster, FaultSpec& fault) {
  constexpr std::string_view kSite = "site:";
  const std::string target = table.text("target");
  if (target.starts_with(kSite)) {
    fault.site = read_site(table, target.substr(kSite.size()), cluster);
    return;
  }
  if (target == "server:busiest" || target == "access:busiest" || target == "store:leader") {
    fault.role = *parse_role(target.substr(0, target.find(':')));
    return;
  }
  if (int hub = 0; target.starts_with("hub:") && absl::SimpleAtoi(target.substr(4), &hub)) {
    const int last = cluster.hub_of(cluster.access_nodes - 1);
    if (hub < 0 || hub > last) table.reject("target", fmt::format("must be hub:0 to {}", last));
    fault.role = Role::kAccess;
    fault.hub = hub;
    return;
  }
  const std::array<int, 4> nodes = {cluster.servers, cluster.access_nodes,
                                    ClusterSpec::kStoreMembers, 0};
  const std::optional<NodeName> node = NodeName::parse(target);
  if (!node || node->index >= nodes[raw(node->role)]) {
    table.reject("target",
                 fmt::format("must be server:0 to {}, access:0 to {}, store:0 to {}, "
                             "server:busiest, access:busiest, store:leader, site:N or hub:N",
                             nodes[0] - 1, nodes[1] - 1, nodes[2] - 1));
  }
  fault.role = node->role;
  fault.index = node->index;
}

void check_target(const Table& table, const ClusterSpec& cluster, const FaultSpec& fault) {
  using enum FaultKind;
  if (fault.site && (fault.kind == kNarrow || fault.kind == kNoMulticast ||
                     fault.kind == kSlowDisk || fault.kind == kFlash || fault.kind == kSlowCpu)) {
    table.reject("kind", "of a site must be kill, pause, cut, wipe, rollback, lossy or mtu");
  }
  const bool has_flash = fault.role == Role::kAccess && cluster.flash > 0;
  if (fault.kind == kFlash && !has_flash) {
    table.reject("target", "must be an access node, and cluster.flash_s above 0");
  }
  if (fault.kind == kSlowDisk && fault.role != Role::kServer && !has_flash) {
    table.reject("target", "must be a server, or an access node with flash");
  }
  if (fault.kind == kSlowCpu && !cluster.cpu_speed) table.reject("kind", "needs cluster.cpu_speed");
  if ((fault.kind == kNarrow || fault.kind == kNoMulticast || fault.kind == kSlowCpu) &&
      fault.role == Role::kStore) {
    table.reject("target", "must be a server or an access node");
  }
}

// The two times are in no order, so they are not a range.
line::Flap read_flap(Table& table) {
  const toml::array* times = table.node("flap_s")->as_array();
  const auto time = [&](std::size_t index) {
    const Seconds seconds =
        times != nullptr && times->size() == 2 ? (*times)[index].value_or(0.0) : 0;
    if (seconds >= kShortestFlap && seconds <= kLongestRun) return seconds;
    table.reject("flap_s",
                 fmt::format("must be [on, off], each from {} to {}", kShortestFlap, kLongestRun));
  };
  return {time(0), time(1)};
}

void read_reach(Table& table, FaultSpec& fault) {
  for (const char* key : {"from", "flap_s"}) {
    if (table.has(key) && !is_of_network(fault.kind)) {
      table.reject(key, "is only for a fault of the network");
    }
  }
  if (table.has("from")) {
    fault.from = parse_role(table.text("from"));
    if (!fault.from) table.reject("from", "must be one of servers, access, boxes, store");
  }
  if (table.has("flap_s")) fault.flap = read_flap(table);
}

void read_severity(Table& table, FaultSpec& fault) {
  using enum FaultKind;
  for (const auto& [key, kind] : {std::pair{"one_way", kCut},
                                  {"share", kNarrow},
                                  {"intake", kNarrow},
                                  {"loss", kLossy},
                                  {"bytes", kMtu},
                                  {"read_ms", kSlowDisk},
                                  {"speed", kSlowCpu}}) {
    if (table.has(key) && fault.kind != kind) {
      table.reject(key, fmt::format("is only for the kind \"{}\"", name_of(kind)));
    }
  }
  fault.one_way = table.boolean("one_way", false);
  if (table.has("intake")) {
    if (fault.role != Role::kAccess) table.reject("intake", "is only for access nodes");
    if (table.has("share") || table.has("from")) table.reject("intake", "takes no share or from");
    fault.intake = table.number("intake", 1, 1e6);
    fault.from = Role::kServer;
  } else if (fault.kind == kNarrow) {
    fault.share = table.number("share", 0, 1000);
  }
  if (fault.kind == kSlowCpu) fault.speed = table.number("speed", 0.001, 1);
  if (fault.kind == kLossy) fault.loss = table.number("loss", 0, 1);
  if (fault.kind == kMtu) fault.mtu = table.integer("bytes", kLeastMtu, 65'535);
  if (fault.kind == kSlowDisk) {
    fault.read_time = table.number("read_ms", 0, kLongestRun * 1000) / 1000;
  }
}

}  // namespace

std::string_view name_of(FaultKind kind) { return kFaultKinds[raw(kind)]; }

bool is_of_network(FaultKind kind) {
  using enum FaultKind;
  return kind == kCut || kind == kNarrow || kind == kLossy || kind == kMtu || kind == kNoMulticast;
}

line::LinkFault FaultSpec::on_link(Time since) const {
  line::LinkFault fault{since, flap, from, loss, loss};
  if (kind == FaultKind::kCut) {
    fault.outbound_loss = 1;
    fault.inbound_loss = one_way ? 0 : 1;
  }
  if (kind == FaultKind::kMtu) fault.mtu = mtu;
  if (intake) fault.intake_bytes_per_s = intake_bytes_per_s;
  if (kind == FaultKind::kNarrow && !intake) fault.share = share;
  fault.multicast = kind != FaultKind::kNoMulticast;
  return fault;
}

AudienceSpec read_audience(Table table, const Scenario& scenario) {
  AudienceSpec audience;
  audience.name = table.text("name", fmt::format("audience-{}", scenario.audiences.size()));
  int seats_left = kMostViewers;
  for (const AudienceSpec& earlier : scenario.audiences) {
    if (earlier.name == audience.name) table.reject("name", "another audience has that name");
    seats_left -= earlier.viewers;
  }
  audience.viewers = static_cast<int>(table.integer("viewers", 0, seats_left));
  audience.arrive = read_range(table, "arrive_s", 0, kLongestRun, {{0, 0}});

  Table titles = table.table("titles");
  const Draw ranks =
      read_whole_range(titles, "ranks", scenario.catalog.titles, scenario.catalog.titles);
  audience.first_rank = static_cast<int>(ranks.low);
  audience.last_rank = static_cast<int>(ranks.high);
  audience.zipf = titles.number("zipf", 0, 20, 1);
  titles.finish();

  read_start(table, audience);
  for (int rank = audience.first_rank;
       audience.start == AudienceSpec::Start::kLive && rank <= audience.last_rank; ++rank) {
    if (scenario.catalog.live_since.contains(rank)) continue;
    table.reject("start", fmt::format("is \"live\", but catalog.live lacks the rank {}", rank));
  }
  audience.replace = table.boolean("replace", false);
  audience.nodes = read_homes(table, scenario.cluster.access_nodes);
  if (table.has("service_group")) {
    const auto groups = std::ssize(scenario.cluster.service_groups);
    if (groups == 0) table.reject("service_group", "needs cluster.service_groups");
    audience.service_group = static_cast<int>(table.integer("service_group", 0, groups - 1));
  }
  Table quit = table.table("quit");
  if (table.has("quit")) {
    audience.quit_share = quit.number("share", 0, 1);
    audience.quit_after = read_time(quit, "after_s");
    if (audience.quit_after.high <= 0) quit.reject("after_s", "must be above 0");
    quit.finish();
  }
  audience.plant = line::read_impairment(table.table("plant"), scenario.network.plant);
  if (table.has("box_buffer_s")) {
    audience.box_buffer = table.number("box_buffer_s", kLeastBoxBuffer, kMostBoxBuffer);
  }
  audience.save_every = table.number("save_every_s", 0.1, kLongestRun, audience.save_every);
  read_controls(table, audience);
  if (table.has("misconduct")) audience.misconduct = read_misconduct(table.table("misconduct"));
  table.finish();
  return audience;
}

EventSpec read_event(Table table, const Scenario& scenario) {
  EventSpec event;
  event.at = table.number("at_s", 0, kLongestRun);
  event.over = table.number("over_s", 0, kLongestRun, 0);
  const auto audience =
      std::ranges::find(scenario.audiences, table.text("audience"), &AudienceSpec::name);
  if (audience == scenario.audiences.end()) table.reject("audience", "no audience has that name");
  event.audience = audience - scenario.audiences.begin();
  event.viewers = static_cast<int>(table.integer("viewers", 0, audience->viewers));
  event.control = read_control(table.table("control"));
  table.finish();
  return event;
}

std::vector<FaultSpec> read_fault(Table table, const Scenario& scenario) {
  FaultSpec fault;
  fault.at = table.number("at_s", 0, kLongestRun);
  fault.lasts = table.number("for_s", 0, kLongestRun, kLongestRun);
  fault.kind = static_cast<FaultKind>(read_choice(table, "kind", kFaultKinds));
  read_target(table, scenario.cluster, fault);
  check_target(table, scenario.cluster, fault);
  read_reach(table, fault);
  read_severity(table, fault);
  table.finish();
  fault.intake_bytes_per_s = fault.intake.value_or(0) * scenario.stream_bytes_per_s();
  if (!fault.site && !fault.hub) return {fault};
  std::vector<FaultSpec> faults;
  for (int node = 0; node < scenario.cluster.access_nodes; ++node) {
    fault.index = node;
    if (fault.hub == scenario.cluster.hub_of(node)) faults.push_back(fault);
  }
  if (!fault.site) return faults;
  for (const NodeName node : scenario.cluster.nodes_of_site(*fault.site)) {
    fault.role = node.role;
    fault.index = node.index;
    faults.push_back(fault);
  }
  return faults;
}

}  // namespace kvod::lab
