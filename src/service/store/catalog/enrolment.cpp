#include "service/store/catalog/enrolment.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "service/store/etcd/client.h"
#include "service/store/format/keys.h"
#include "service/store/format/values.h"

namespace kvod::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatience = 3s;
constexpr Duration kLongestRenewal = 5s;  // so soon, a node is back in a store that was emptied

std::int64_t revision_in(const Json& get_result) {
  return found(get_result).value_or(Entry{}).revision;
}

}  // namespace

Enrolment::Enrolment(const StoreConfig& config, ServerId id, const ServerEntry& entry,
                     Duration gone_after)
    : value_(encode(entry)),
      thread_(std::bind_front(&Enrolment::stay_enrolled, this), config, keys::of(id), gone_after) {}

Enrolment::Enrolment(const StoreConfig& config, AccessId id, const Directory::AccessEntry& entry,
                     Duration gone_after)
    : value_(encode(entry)),
      thread_(std::bind_front(&Enrolment::stay_enrolled, this), config, keys::of(id), gone_after) {}

void Enrolment::set(std::string value) {
  const std::scoped_lock lock(mutex_);
  value_ = std::move(value);
  amended_.notify_one();
}

// Each renewal checks the entry too, which mends it if an older request took effect late. It goes
// by the revision, as a server's value lists every film on its disk.
void Enrolment::stay_enrolled(const std::stop_token& stop, const StoreConfig& config,
                              const std::string& key, Duration gone_after) {
  Client client(config, kPatience, stop);
  const Json renewal = put(std::string(keys::kRenewed) + key,
                           std::to_string(gone_after / std::chrono::milliseconds(1)));
  Json key_alone = one_key(key);
  key_alone["keys_only"] = true;
  const Json look = get(std::move(key_alone));
  std::string stored;
  std::int64_t stored_at = 0;
  while (true) {
    const std::string value = await_change(stop, stored, std::min(gone_after / 4, kLongestRenewal));
    if (stop.stop_requested()) return;
    try {
      if (value == stored &&
          revision_in(client.commit({look, renewal}).results.at(0)) == stored_at) {
        continue;
      }
      Json unleased = one_key(key);  // an earlier release put it on a lease
      unleased.update({{"target", "LEASE"}, {"lease", "0"}});
      const Json write = when({unleased, has_value(key, value)}, {}, {put(key, value)});
      stored_at = revision_in(client.commit({write, look, renewal}).results.at(1));
      stored = value;
    } catch (const std::exception& error) {
      spdlog::debug("store: not enrolled: {}", error.what());
      stored.clear();
      rest(stop, 100ms);
    }
  }
}

std::string Enrolment::await_change(const std::stop_token& stop, const std::string& stored,
                                    Duration longest) {
  std::unique_lock lock(mutex_);
  amended_.wait_for(lock, stop, longest, [&] { return value_ != stored; });
  return value_;
}

Enrolment::Enrolment(const StoreConfig& config, const std::string& key, Duration gone_after)
    : value_("present"),
      thread_(std::bind_front(&Enrolment::stay_enrolled, this), config, key, gone_after) {}

}  // namespace kvod::store
