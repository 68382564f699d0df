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

void stay_enrolled(const std::stop_token& stop, const StoreConfig& config, const std::string& key,
                   const std::string& value, Duration gone_after) {
  Client client(config, kPatience, stop);
  Lease lease(client, gone_after);
  Duration pause{};
  while (rest(stop, pause)) {
    try {
      const std::int64_t id = lease.renew();
      Json on_lease = one_key(key);
      on_lease.update({{"target", "LEASE"}, {"lease", std::to_string(id)}});
      client.commit({when({on_lease}, {}, {put(key, value, id)})});
      pause = std::min(gone_after / 4, kLongestRenewal);
    } catch (const std::exception& error) {
      spdlog::debug("store: not enrolled: {}", error.what());
      pause = 100ms;
    }
  }
}

}  // namespace

Enrolment::Enrolment(const StoreConfig& config, ServerId id, Address address, Duration gone_after)
    : thread_(stay_enrolled, config, keys::of(id), encode(Directory::AccessEntry{address}),
              gone_after) {}

Enrolment::Enrolment(const StoreConfig& config, AccessId id, const Directory::AccessEntry& entry,
                     Duration gone_after)
    : thread_(stay_enrolled, config, keys::of(id), encode(entry), gone_after) {}

}  // namespace kvod::store
