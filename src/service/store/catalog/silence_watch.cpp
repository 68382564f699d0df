#include "service/store/catalog/silence_watch.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

struct Silence {
  std::int64_t since = 0;  // the revision of the last renewal
  Duration lasted{};
};

constexpr Duration kShortestRound = 250ms;
constexpr Duration kLongestRound = 5s;
constexpr int kRoundsInASilence = 20;

void watch_for_silence(const std::stop_token& stop, const StoreConfig& config) {
  Client client(config, 1s, stop);
  std::map<std::string, Silence> silences;
  for (Duration interval = kShortestRound; rest(stop, interval);) {
    try {
      const std::vector<Entry> renewals = client.read_all(keys_under(keys::kRenewed));
      const Duration passed = std::exchange(interval, kLongestRound);
      std::map<std::string, Silence> now;
      for (const Entry& renewal : renewals) {
        std::int64_t milliseconds = 0;
        if (!absl::SimpleAtoi(renewal.value, &milliseconds)) continue;
        const Duration gone_after = std::chrono::milliseconds(milliseconds);
        interval = std::clamp(gone_after / kRoundsInASilence, kShortestRound, interval);
        const Silence before = silences[renewal.key];
        const Duration lasted = before.since == renewal.revision ? before.lasted + passed : 0s;
        now[renewal.key] = {renewal.revision, lasted};
        if (lasted < gone_after) continue;
        client.commit({when({last_changed(one_key(renewal.key), renewal.revision)},
                            {erase(one_key(renewal.key)),
                             erase(one_key(renewal.key.substr(keys::kRenewed.size())))})});
      }
      silences = std::move(now);
    } catch (const std::exception& error) {
      spdlog::debug("store: silences are not counted: {}", error.what());
    }
  }
}

}  // namespace

SilenceWatch::SilenceWatch(const StoreConfig& config) : thread_(watch_for_silence, config) {}

}  // namespace kvod::store
