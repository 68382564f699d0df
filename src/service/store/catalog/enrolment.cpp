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

// The entry hangs on an etcd lease. A new leader starts every lease afresh, so time that the store
// spends down counts against no node, and no two clocks are compared.
class Lease {
 public:
  Lease(Client& client, Duration length) : client_(client), length_(length) {}

  std::int64_t renew() {
    if (id_ == 0 || !keep_alive()) {
      const Json request = {{"TTL", std::chrono::ceil<std::chrono::seconds>(length_).count()}};
      id_ = static_cast<std::int64_t>(number_in(client_.call("/v3/lease/grant", request), "ID"));
    }
    return id_;
  }

 private:
  bool keep_alive() {
    const Json answer = client_.call("/v3/lease/keepalive", {{"ID", std::to_string(id_)}});
    return number_in(answer.at("result"), "TTL") > 0;
  }

  Client& client_;
  Duration length_;
  std::int64_t id_ = 0;
};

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
  Lease lease(client, gone_after);
  std::string stored;
  while (true) {
    const std::string value = await_change(stop, stored, std::min(gone_after / 4, kLongestRenewal));
    if (stop.stop_requested()) return;
    try {
      const std::int64_t id = lease.renew();
      Json on_lease = one_key(key);
      on_lease.update({{"target", "LEASE"}, {"lease", std::to_string(id)}});
      client.commit({when({on_lease, has_value(key, value)}, {}, {put(key, value, id)})});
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
