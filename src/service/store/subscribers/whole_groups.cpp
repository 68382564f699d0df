#include "service/store/subscribers/whole_groups.h"

#include <spdlog/spdlog.h>

#include "service/store/etcd/announced_groups.h"
#include "service/store/etcd/store_name.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatienceForAGroup = 10s;
constexpr Duration kRestWhileUnmarked = 500ms;  // a new store's first viewer may be waiting
constexpr Duration kRestOnceMarked = 10s;       // group 0 may be made anew, and forget the name

std::string name_key(std::uint32_t number) {
  return fmt::format("{}{:x}", keys::kGroupNames, number);
}

std::string value_of(Client& client, std::string_view key) {
  return found(client.look_up({get(one_key(key))}).at(0)).value_or(Entry{}).value;
}

bool has_titles(Client& first) {
  std::vector<Json> reads;
  for (const std::string_view prefix : {keys::kFilms, keys::kOldTitles, keys::kPurged}) {
    Json range = keys_under(prefix);
    range.update({{"limit", 1}, {"keys_only", true}});
    reads.push_back(get(std::move(range)));
  }
  return std::ranges::any_of(first.look_up(std::move(reads)),
                             [](const Json& result) { return found(result).has_value(); });
}

// A group that was made anew is given its slices again with its first deed, so a deed with none
// shows that it had none.
bool has_a_deed_to_nothing(Client& group, std::uint32_t number) {
  const std::string deed = value_of(group, kDeedKey);
  return !deed.empty() && decode_deed(deed, number, number + 1).held().none();
}

// The condition keeps a late request out of a group that has been made anew since.
void mark(Client& group, const std::string& name) {
  group.commit({when({has_value(keys::kStoreName, name)}, {put(keys::kWhole, "yes")})});
}

// Returns whether the group is marked.
bool mark_if_whole(Client& first, Client& group, std::uint32_t number) {
  std::string name = value_of(group, keys::kStoreName);
  if (name.empty()) name = name_of_store(group);
  const std::string key = name_key(number);
  if (value_of(first, key).empty()) first.commit({when({has_value(key, "")}, {put(key, name)})});
  if (!value_of(group, keys::kWhole).empty()) return true;
  if (!has_titles(first) || first.read(key).value_or(Entry{}).value != name) return false;
  mark(group, name);
  return true;
}

void require_whole(Client& first, Client& group, std::uint32_t number) {
  if (!has_lost_data(first, group, number)) return;
  throw Error(
      "group {} of the store has lost its data, so its subscribers' saves and resumes wait. First "
      "`kvod restore FILE`, or `kvod restore --from-nodes` to go on without their places",
      number);
}

// For a group 0 that has never been split. Groups that do not answer may have yet to start.
void require_no_rival(const StoreConfig& config) {
  for (std::uint32_t number = 1; number < config.count_groups(); ++number) {
    Client group(config.of_group(number), 2s);
    try {
      if (read_deed(group, number, config.count_groups()).held().any()) {
        throw Error("{}", kTwoOwners);
      }
    } catch (const Unanswered& silence) {
      spdlog::debug("store: group {}: {}", number, silence.what());
    }
  }
}

}  // namespace

void keep_marking_whole(const StoreConfig& config, const std::stop_token& stop) {
  Client first(config.of_group(0), kPatienceForAGroup, stop);
  Client group(config, kPatienceForAGroup, stop);
  for (Duration pause{}; rest(stop, pause);) {
    pause = kRestWhileUnmarked;
    try {
      if (mark_if_whole(first, group, config.group)) pause = kRestOnceMarked;
    } catch (const std::exception& error) {
      spdlog::debug("store: cannot tell whether this group is whole: {}", error.what());
    }
  }
}

bool has_lost_data(Client& first, Client& group, std::uint32_t number) {
  // The deed is read first, since a group is known by its new name before it is given a slice.
  if (has_a_deed_to_nothing(group, number)) return false;
  const std::optional<Entry> known = first.read(name_key(number));
  return known && known->value != name_of_store(group);
}

// The deed is read after the name, so a group that is lost meanwhile is not taken for an unused
// one.
void accept_if_unused(Client& first, Client& group, std::uint32_t number) {
  const std::string key = name_key(number);
  const std::string known = first.read(key).value_or(Entry{}).value;
  const std::string name = name_of_store(group);
  if (known == name || !has_a_deed_to_nothing(group, number)) return;
  first.commit({when({has_value(key, known)}, {put(key, name)})});
}

void require_whole_groups(const StoreConfig& config, Client& first) {
  learn_groups(config, first);
  if (config.count_groups() == 1) return;
  const Deed deed = read_deed(first, 0, config.count_groups());
  if (deed.held().all()) {
    if (deed.stored.empty()) require_no_rival(config);
    return;
  }
  for (std::uint32_t number = 1; number < config.count_groups(); ++number) {
    Client group(config.of_group(number), kPatienceForAGroup);
    if (group.read(keys::kRestoring)) {
      throw Error("group {} of the store is being restored; finish that first", number);
    }
    require_whole(first, group, number);
  }
}

Router::Vet refuse_lost_groups(const StoreConfig& config) {
  return [config](Client& group) {
    const std::uint32_t number = group.deed()->group;
    if (number == 0 || !value_of(group, keys::kWhole).empty()) return;
    Client first(config.of_group(0), kPatienceForAGroup);
    require_whole(first, group, number);
  };
}

void accept_as_whole(Client& first, Client& group, std::uint32_t number, Date restored_until) {
  const std::string name = name_of_store(group);
  std::vector<Json> notes{put(name_key(number), name)};
  if (has_lost_data(first, group, number)) {
    const std::optional<Entry> earlier = first.read(keys::kLostFrom);
    const Date from = std::min(restored_until, earlier ? decode_date(earlier->value) : Date::max());
    notes.insert(notes.end(),
                 {put(keys::kLostFrom, encode(from)), put(keys::kLostUntil, encode(date_now()))});
  }
  first.commit(std::move(notes));
  mark(group, name);
}

std::optional<Date> last_loss_accepted(Client& first) {
  const std::optional<Entry> until = first.read(keys::kLostUntil);
  return until ? std::optional(decode_date(until->value)) : std::nullopt;
}

bool may_hold_lost_places(Client& first, Date backed_up) {
  const std::optional<Entry> from = first.read(keys::kLostFrom);
  return from && decode_date(from->value) < backed_up && backed_up <= last_loss_accepted(first);
}

}  // namespace kvod::store
