#include "operate/upkeep/upgrade.h"

#include <fmt/chrono.h>

#include <map>
#include <thread>

#include "operate/cluster/credentials.h"
#include "operate/cluster/program_status.h"
#include "operate/upkeep/survey.h"
#include "service/store/backup/backup.h"
#include "service/store/catalog/catalog.h"
#include "service/store/level/store_level.h"

namespace kvod::upkeep {
namespace {

using namespace std::chrono_literals;
using Sentences = std::vector<std::string>;

constexpr Duration kTimeToLearnTheLevel = 30s;
constexpr Duration kAskForTheLevelEvery = 200ms;

constexpr std::string_view kSettling =
    "the store's members have yet to convert its data or give a group its level; their logs say "
    "why, if that lasts";

// The guards see to a store's first level.
bool is_settling(const store::StoreLevels& levels) {
  return levels.highest().level == supported_levels().oldest && !levels.is_migrated();
}

// A relay has no key and no status, and what it speaks is frozen.
std::vector<Json> ask_for_programs(const cluster::Cluster& cluster) {
  std::vector<Json> programs;
  const Json nodes = survey(cluster).at("nodes");
  for (const Json& node : nodes) {
    if (node["node"].get<std::string>().starts_with("relay:")) continue;
    Json& program = programs.emplace_back(Json{{"node", node["node"]}});
    for (const char* field : {"version", "oldest_level", "newest_level", "level"}) {
      program[field] = node.value(field, Json());
    }
    if (program["level"].is_null()) program["trouble"] = node["trouble"];
  }
  return programs;
}

// Those whose `field` is below `level`, and those that do not say.
Sentences laggards(const std::vector<Json>& programs, const char* field, Level level) {
  Sentences found;
  for (const Json& program : programs) {
    const std::string name = program["node"];
    if (program.contains("trouble")) {
      found.push_back(
          fmt::format("{} gives no answer: {}", name, program["trouble"].get<std::string>()));
    } else if (program[field] < raw(level)) {
      found.push_back(fmt::format("{} runs kvod {}, and is held to level {}", name,
                                  program["version"].get<std::string>(), program[field].dump()));
    }
  }
  return found;
}

// What the store knows of and the file does not, nobody has asked.
Sentences unlisted_nodes(const cluster::Cluster& cluster, std::size_t groups_in_store) {
  const store::StoreConfig config = cluster::store_config(cluster);
  Sentences found;
  if (groups_in_store > config.count_groups()) {
    found.push_back(fmt::format("the store has {} groups, and the cluster file lists only {}",
                                groups_in_store, config.count_groups()));
  }
  const Directory listed = cluster.directory();
  const Directory enrolled = store::Catalog(config).read();
  const auto compare = [&](cluster::Role role, const auto& in_store, const auto& in_file) {
    for (const auto& [id, entry] : in_store) {
      if (in_file.contains(id)) continue;
      found.push_back(fmt::format("{} has enrolled, and the cluster file does not list it",
                                  cluster::NodeName{role, raw(id)}.to_string()));
    }
  };
  compare(cluster::Role::kServer, enrolled.servers, listed.servers);
  compare(cluster::Role::kAccess, enrolled.access_nodes, listed.access_nodes);
  return found;
}

Sentences obstacles_to_raise(const cluster::Cluster& cluster, const std::vector<Json>& programs,
                             const store::StoreLevels& levels) {
  Sentences found = laggards(programs, "newest_level", supported_levels().newest);
  std::ranges::move(unlisted_nodes(cluster, levels.groups.size()), std::back_inserter(found));
  return found;
}

void require_readiness(const cluster::Cluster& cluster, const store::StoreLevels& levels) {
  const Sentences obstacles = obstacles_to_raise(cluster, ask_for_programs(cluster), levels);
  if (obstacles.empty()) return;
  throw Error("the level stays at {}, as not every node is known to support level {}:\n  {}",
              raw(levels.highest().level), raw(supported_levels().newest),
              fmt::join(obstacles, "\n  "));
}

// A node that has not heard would go on writing old forms behind the migration.
void await_nodes_at(const cluster::Cluster& cluster, Level level) {
  const Time give_up = std::chrono::steady_clock::now() + kTimeToLearnTheLevel;
  while (true) {
    const Sentences behind = laggards(ask_for_programs(cluster), "level", level);
    if (behind.empty()) return;
    if (std::chrono::steady_clock::now() > give_up) {
      throw Error(
          "the cluster is at level {}, but its data is converted only once every node says so. "
          "Mend these, and give the command again:\n  {}",
          raw(level), fmt::join(behind, "\n  "));
    }
    std::this_thread::sleep_for(kAskForTheLevelEvery);
  }
}

std::filesystem::path new_backup_of(Level level) {
  return fmt::format("kvod-level-{}-{:%Y%m%d-%H%M%S}.backup", raw(level),
                     fmt::gmtime(std::time(nullptr)));
}

std::string levels_text(const Json& program) {
  if (program["oldest_level"] == program["newest_level"]) {
    return fmt::format("supports level {}", program["newest_level"].dump());
  }
  return fmt::format("supports levels {} and {}", program["oldest_level"].dump(),
                     program["newest_level"].dump());
}

}  // namespace

Json upgrade_status(const cluster::Cluster& cluster) {
  const store::StoreLevels levels = store::read_store_levels(cluster::store_config(cluster));
  const std::vector<Json> programs = ask_for_programs(cluster);
  Json groups = Json::array();
  for (const store::LevelMarks& marks : levels.groups) {
    groups.push_back({{"group", groups.size()},
                      {"level", marks.empty() ? Json() : Json(raw(marks.back().level))},
                      {"migrated", marks.size() == 1}});
  }
  const Level level = levels.highest().level;
  const bool may_rise = level < supported_levels().newest;
  Sentences obstacles = may_rise ? obstacles_to_raise(cluster, programs, levels) : Sentences();
  if (is_settling(levels)) obstacles.emplace_back(kSettling);
  Json command = cluster::program_status();
  command.erase("level");
  return {{"level", raw(level)},
          {"migrated", levels.is_migrated()},
          {"command", command},
          {"groups", groups},
          {"nodes", programs},
          {"can_finish", obstacles.empty() && (may_rise || !levels.is_migrated())},
          {"obstacles", obstacles}};
}

std::string upgrade_text(const Json& status) {
  std::string text;
  for (const Json& node : status["nodes"]) {
    text +=
        fmt::format("{:<11} {}\n", node["node"].get<std::string>(),
                    node.contains("trouble")
                        ? node["trouble"].get<std::string>()
                        : fmt::format("kvod {}, {}, is at {}", node["version"].get<std::string>(),
                                      levels_text(node), node["level"].dump()));
  }
  const Json& command = status["command"];
  text += fmt::format("The cluster is at level {}. This command is kvod {}, and {}.\n",
                      status["level"].dump(), command["version"].get<std::string>(),
                      levels_text(command));
  if (!status["obstacles"].empty()) {
    text += fmt::format("`kvod upgrade finish` would refuse:\n  {}\n",
                        fmt::join(status["obstacles"].get<Sentences>(), "\n  "));
  } else if (status["can_finish"] && status["level"] < command["newest_level"]) {
    text += "Every node is ready for `kvod upgrade finish`.\n";
  } else if (status["can_finish"]) {
    text += "Its data is not all converted: give `kvod upgrade finish`.\n";
  }
  return text;
}

Json finish_upgrade(const cluster::Cluster& cluster,
                    const std::optional<std::filesystem::path>& backup) {
  const store::StoreConfig config = cluster::store_config(cluster);
  const store::StoreLevels levels = store::read_store_levels(config);
  const Level target = supported_levels().newest;
  LevelMark mark = levels.highest();
  Json done{{"level", raw(target)}, {"raised", mark.level < target}, {"backup", nullptr}};
  if (mark.level == target && levels.is_migrated()) return done;
  if (is_settling(levels)) throw Error("{}", kSettling);
  // Once any group has been raised there is no way but forward, and the backup has been taken.
  if (mark.level < target) {
    require_readiness(cluster, levels);
    const std::filesystem::path file = absolute(backup.value_or(new_backup_of(mark.level)));
    store::back_up(config, file);
    done["backup"] = file.string();
    require_readiness(cluster, levels);  // a backup can take minutes
    mark = {target, std::string(program_release())};
  }
  store::admit_level(config, mark);
  await_nodes_at(cluster, target);
  store::migrate_store(config, target);
  return done;
}

void regain_level(const cluster::Cluster& cluster, const Json& nodes) {
  const store::StoreConfig config = cluster::store_config(cluster);
  const store::StoreLevels levels = store::read_store_levels(config);
  LevelMark mark = levels.highest();
  const Level stored = mark.level;
  for (const Json& node : nodes) {
    const Level level = node.value("level", Level::kFirst);
    if (level > mark.level) mark = {level, node.at("version")};
  }
  if (mark.level == supported_levels().oldest || (mark.level == stored && levels.is_migrated())) {
    return;
  }
  require_supported(mark, "a node");
  store::admit_level(config, mark);
  store::migrate_store(config, mark.level);
}

std::string upgrade_notice(const Json& nodes) {
  std::map<std::string, int> releases;
  bool all_could_rise = true;
  for (const Json& node : nodes) {
    if (!node.contains("level")) continue;
    ++releases[node["version"]];
    all_could_rise &= node["level"] < node["newest_level"];
  }
  if (releases.size() > 1) {
    Sentences counts;
    for (const auto& [release, count] : releases) {
      counts.push_back(fmt::format("{} on kvod {}", count, release));
    }
    return fmt::format("nodes run different releases, {}: see `kvod upgrade status`",
                       fmt::join(counts, " and "));
  }
  if (releases.empty() || !all_could_rise) return "";
  return "the nodes support a higher level than the cluster's: see `kvod upgrade status`";
}

}  // namespace kvod::upkeep
