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

}  // namespace

Enrolment::Enrolment(const StoreConfig& config, ServerId id, const ServerEntry& entry,
                     Duration gone_after)
    : value_(encode(entry)),
      thread_(std::bind_front(&Enrolment::stay_enrolled, this), config, keys::of(id), gone_after) {}

Enrolment::Enrolment(const StoreConfig& config, AccessId id, const Directory::AccessEntry& entry,
                     Duration gone_after)
    : value_(encode(entry)),
      thread_(std::bind_front(&Enrolment::stay_enrolled, this), config, keys::of(id), gone_after) {}

void Enrolment::amend(const ServerEntry& entry) {
  const std::scoped_lock lock(mutex_);
  value_ = encode(entry);
  amended_.notify_one();
}

// Each renewal compares the value too, which mends it if an older request took effect late.
void Enrolment::stay_enrolled(const std::stop_token& stop, const StoreConfig& config,
                              const std::string& key, Duration gone_after) {
  Client client(config, kPatience, stop);
  const Json renewal = put(std::string(keys::kRenewed) + key,
                           std::to_string(gone_after / std::chrono::milliseconds(1)));
  std::string stored;
  while (true) {
    const std::string value = await_change(stop, stored, std::min(gone_after / 4, kLongestRenewal));
    if (stop.stop_requested()) return;
    try {
      Json unleased = one_key(key);  // an earlier release put it on a lease
      unleased.update({{"target", "LEASE"}, {"lease", "0"}});
      client.commit({when({unleased, has_value(key, value)}, {}, {put(key, value)}), renewal});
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
