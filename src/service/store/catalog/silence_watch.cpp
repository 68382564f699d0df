#include "service/store/catalog/silence_watch.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

struct Silence {
  std::int64_t since = 0;  // the revision of the server's last renewal
  Duration lasted{};
};

void watch_for_silence(const std::stop_token& stop, const StoreConfig& config,
                       Duration gone_after) {
  const Duration interval = std::clamp<Duration>(gone_after / 20, 250ms, 5s);
  Client client(config, 1s, stop);
  std::map<std::string, Silence> silences;
  while (rest(stop, interval)) {
    try {
      std::map<std::string, Silence> now;
      for (const Entry& renewal : client.read_all(keys_under(keys::kRenewed))) {
        const Silence before = silences[renewal.key];
        const Duration lasted = before.since == renewal.revision ? before.lasted + interval : 0s;
        now[renewal.key] = {renewal.revision, lasted};
        if (lasted < gone_after) continue;
        const auto server = static_cast<ServerId>(keys::id_in(renewal.key));
        client.commit({when({last_changed(one_key(renewal.key), renewal.revision)},
                            {erase(one_key(renewal.key)), erase(one_key(keys::of(server)))})});
      }
      silences = std::move(now);
    } catch (const std::exception& error) {
      spdlog::debug("store: silences are not counted: {}", error.what());
    }
  }
}

}  // namespace

SilenceWatch::SilenceWatch(const StoreConfig& config, Duration gone_after)
    : thread_(watch_for_silence, config, gone_after) {}

}  // namespace kvod::store
