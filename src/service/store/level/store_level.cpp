#include "service/store/level/store_level.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/core/program.h"
#include "service/store/etcd/announced_groups.h"
#include "service/store/etcd/client.h"
#include "service/store/migrations/migrations.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatienceForALevel = 15s;
constexpr Duration kLookAtLevelEvery = 2s;
constexpr Duration kSeekLevelEvery = 200ms;

std::vector<StoreConfig> every_group_of(const StoreConfig& config) {
  Client first(config.of_group(0), kPatienceForALevel);
  learn_groups(config, first);
  return config.groups();
}

template <typename Work>
void in_group(const StoreConfig& group, const Work& work) try {
  Client client(group, kPatienceForALevel);
  work(client);
} catch (const Unanswered& silence) {
  throw Unanswered("group {}: {}", group.group, silence.what());
}

// Past the log, since every guard asks all the time.
LevelMarks look_up_marks(Client& client) {
  const Json results = client.look_up({get(keys_under(kLevelKeys))});
  return marks_in(entries_in(results.at(0).at("response_range")));
}

void put_mark_unless_any_in(Client& client, Json range, const LevelMark& mark) {
  const Entry entry = entry_of(mark);
  client.commit({when({last_changed(std::move(range), 0)}, {put(entry.key, entry.value)})});
}

// With no key, the data is from before there were levels, if there is any.
void give_first_level(const StoreConfig& config, Client& first, const std::stop_token& stop) {
  if (!look_up_marks(first).empty()) return;
  migrate(config, Level::kFirst, stop);
  put_mark_unless_any_in(first, keys_under(kLevelKeys), known_mark());
}

// Returns whether group 0 has a level. It is raised last, so no other group may be below it.
bool follow_first_group(Client& first, Client& own) {
  const LevelMarks ours = look_up_marks(own);
  const LevelMarks theirs = look_up_marks(first);
  if (theirs.empty()) return false;
  if (ours.empty() || ours.back().level < theirs.back().level) {
    const std::string past_all = std::string(kLevelKeys) + '~';
    put_mark_unless_any_in(own, keys_between(level_key(theirs.back().level), past_all),
                           theirs.back());
  }
  return true;
}

}  // namespace

LevelMark StoreLevels::highest() const {
  std::optional<LevelMark> found;
  for (const LevelMarks& marks : groups) {
    if (!marks.empty() && (!found || marks.back().level > found->level)) found = marks.back();
  }
  return found.value_or(LevelMark{supported_levels().oldest, std::string(program_release())});
}

bool StoreLevels::is_raised() const {
  return std::ranges::all_of(groups, [level = highest().level](const LevelMarks& marks) {
    return !marks.empty() && marks.back().level == level;
  });
}

bool StoreLevels::is_migrated() const {
  return is_raised() &&
         std::ranges::all_of(groups, [](const LevelMarks& marks) { return marks.size() == 1; });
}

StoreLevels read_store_levels(const StoreConfig& config) {
  StoreLevels levels;
  for (const StoreConfig& group : every_group_of(config)) {
    in_group(group, [&](Client& client) {
      levels.groups.push_back(marks_in(client.read_all(keys_under(kLevelKeys))));
    });
  }
  return levels;
}

// Nodes act on group 0's key, so every other group is fenced before it has one.
void admit_level(const StoreConfig& config, const LevelMark& mark) {
  // Any level tells the guards that older data has been converted.
  in_group(config.of_group(0), [&](Client& first) { give_first_level(config, first, {}); });
  const std::vector<StoreConfig> groups = every_group_of(config);
  for (const StoreConfig& group : std::views::reverse(groups)) {
    in_group(group, [&](Client& client) {
      put_mark_unless_any_in(client, one_key(level_key(mark.level)), mark);
    });
  }
  learn_level(mark);
}

void migrate_store(const StoreConfig& config, Level to) {
  migrate(config, to);
  const std::vector<StoreConfig> groups = every_group_of(config);
  for (const StoreConfig& group : std::views::reverse(groups)) {
    in_group(group, [&](Client& client) {
      client.commit({erase(keys_between(kLevelKeys, level_key(to)))});
    });
  }
}

void keep_level(const StoreConfig& config, const std::stop_token& stop) {
  Client own(config, kLookAtLevelEvery, stop);
  Client first(config.of_group(0), kLookAtLevelEvery, stop);
  std::string last_failure;
  for (Duration pause{}; rest(stop, pause);) {
    pause = kSeekLevelEvery;
    try {
      if (config.group == 0) give_first_level(config, own, stop);
      if (config.group == 0 || follow_first_group(first, own)) pause = kLookAtLevelEvery;
    } catch (const Unanswered& silence) {
      spdlog::debug("store: cannot tell the level: {}", silence.what());
    } catch (const std::exception& error) {
      pause = kLookAtLevelEvery;
      if (std::exchange(last_failure, error.what()) == error.what()) continue;
      spdlog::error("store: cannot give this group its level: {}", error.what());
    }
  }
}

}  // namespace kvod::store
