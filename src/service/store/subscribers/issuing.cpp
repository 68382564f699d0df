#include "service/store/subscribers/issuing.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/os/entropy.h"
#include "service/store/etcd/announced_groups.h"
#include "service/store/subscribers/client_link.h"
#include "service/store/subscribers/record_log.h"
#include "service/store/subscribers/record_ranges.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLeastBetweenRounds = 500ms;
constexpr Duration kMostBetweenRounds = 1min;
constexpr Duration kPacksInARound = 30s;
constexpr std::string_view kAllPacks = "all";

// The note is a number of its own, so that it is never taken for one that was erased meanwhile, and
// then the folder of the last hour that is done.
void issue_packed(Client& client, Retention keep, Issuer& issuer) {
  std::string note = client.read(keys::kPacksIssued).value_or(Entry{}).value;
  const auto replace_note = [&](std::string next) {
    const Json swap = when({has_value(keys::kPacksIssued, note)}, {put(keys::kPacksIssued, next)});
    note = std::move(next);
    return held(client.commit({swap}).results.at(0));
  };
  if (note == kAllPacks) return;
  if (note.empty() && !replace_note(fmt::format("{:x} ", os::fresh_seed()))) return;
  const std::string number = note.substr(0, note.find(' ') + 1);
  const Time until = std::chrono::steady_clock::now() + kPacksInARound;
  for (const std::string& folder : find_packed_hours(client, keep)) {
    if (number + folder <= note) continue;
    if (std::chrono::steady_clock::now() > until) return;
    issuer.take_packs(folder);
    if (!issuer.finish() || !replace_note(number + folder)) return;
  }
  replace_note(std::string(kAllPacks));
}

void keep_issuing(const std::stop_token& stop, const StoreConfig& group,
                  const std::function<std::optional<Date>()>& date) {
  Client client(group, 10s, stop);
  for (Duration taken{};
       rest(stop, std::clamp(2 * taken, kLeastBetweenRounds, kMostBetweenRounds));) {
    taken = {};
    const std::optional<Date> now = date();
    if (!now) continue;
    try {
      client.hold(std::nullopt);
      if (group.group == 0) learn_groups(group, client);
      hold_own_deed(client, group);
      taken = issue_records(client, group.keep, *now, stop);
    } catch (const std::exception& error) {
      spdlog::debug("store: group {} issues no records this time: {}", group.group, error.what());
    }
  }
}

}  // namespace

Duration issue_records(Client& client, Retention keep, Date now, const std::stop_token& stop) {
  // A restore brings back the records of those who were forgotten, before it erases them again.
  if (client.deed()->held().none() || client.read(keys::kRestoring)) return {};
  const Time began = std::chrono::steady_clock::now();
  YieldingLink link(client, stop);
  Issuer issuer(link, *client.deed(), now, os::fresh_seed());
  for (const std::string& folder : find_unpacked_hours(client, keep, now + 2h)) {
    issuer.take_loose(folder);
  }
  const Duration search = std::chrono::steady_clock::now() - began;
  issuer.finish();
  issue_packed(client, keep, issuer);
  return search;
}

void run_issuing(const StoreConfig& config, const std::function<std::optional<Date>()>& date,
                 const std::stop_token& stop) {
  std::vector<std::jthread> groups;
  do {
    while (groups.size() < config.count_groups()) {
      groups.emplace_back(keep_issuing, config.of_group(groups.size()), std::cref(date));
    }
  } while (rest(stop, 1s));
}

}  // namespace kvod::store
